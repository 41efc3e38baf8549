/**
 * Runs the rig's workload, refreshes and faults through Kafka and Valkey, and measures fleet
 * freshness as the rig does.
 *
 * <p>Servers are processes on loopback. The writer and the readers are threads of this JVM, so they
 * share one clock. The writer sends one write at every tick, and writes are numbered from 1.
 */
package io.tidemark.peers;
