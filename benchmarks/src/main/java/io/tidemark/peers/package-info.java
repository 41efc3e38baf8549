/**
 * Runs the rig's workload, refreshes and faults through Kafka, Valkey or Tidemark, on one machine
 * or many.
 *
 * <p>Every machine is given the same {@link io.tidemark.peers.Setup} and script, starts the nodes
 * that are placed on it, and strikes them by the clock. None takes orders from another. All leave
 * the rig's traces, so one report checks and measures the three systems.
 */
package io.tidemark.peers;
