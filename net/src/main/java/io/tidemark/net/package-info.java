/**
 * The real clock, disk and sockets behind the interfaces of {@code core.io}.
 *
 * <p>Each link belongs to one loop, which alone touches it. All threads are daemons, and all but
 * the loops end when idle. Nothing here ends the process: a task that throws is handed to the owner
 * of the {@link io.tidemark.net.Transport}.
 */
package io.tidemark.net;
