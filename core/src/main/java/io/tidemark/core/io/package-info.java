/**
 * Time, threads, network and disk as protocol logic sees them, so that the simulator can run the
 * production code.
 *
 * <p>Each piece of logic owns its state on one {@link io.tidemark.core.io.Loop} and never blocks
 * there. Disk access and heavy computing go through {@link io.tidemark.core.io.Env#offload}.
 */
package io.tidemark.core.io;
