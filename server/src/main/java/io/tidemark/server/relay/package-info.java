/** The relay process: the stream's relay and the bulk plane on real sockets, with their status. */
package io.tidemark.server.relay;
