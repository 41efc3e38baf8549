/**
 * Times the bulk plane alone, and other ways to move a file, between real processes on the
 * reference network.
 *
 * <p>Each node is a process that takes one command a line and answers with one line, so that a
 * contender may be written in any language. {@link io.tidemark.rig.swarm.SwarmNode} lists them.
 */
package io.tidemark.rig.swarm;
