package io.tidemark.peers;

import io.tidemark.core.Change;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A running system that carries writes to readers. Each reader starts with the initial table. */
interface Peer {
  /** Starts the threads that write and that watch the servers. They inherit the caller's cores. */
  void connect();

  /** Sends the next write, which readers show whole. It never waits for an answer. */
  void send(List<Change> changes);

  /** The number of the last write that was acknowledged. */
  int acknowledged();

  /** The port of the server that takes writes. */
  int leader();

  /** The ports of the servers that copy from the leader. */
  List<Integer> relays();

  /** Once struck servers run again, waits for them and spreads the readers as at the start. */
  void rejoin(List<Integer> ports) throws IOException;

  /** For each reader, when it showed each write. */
  List<Sightings> sightings();

  /** How many readers hold exactly these rows, once writes have become empty. */
  long rightReaders(Map<String, Map<String, String>> expected);

  /** Further figures, as {@code key=value}. */
  String figures() throws IOException;
}
