/**
 * Runs the rig's workload through Kafka and Valkey, and measures fleet freshness as the rig does.
 *
 * <p>Servers are processes on loopback. The writer and the readers are threads of this JVM, so they
 * share one clock. A position counts changes from 1.
 */
package io.tidemark.peers;
