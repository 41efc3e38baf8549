package io.tidemark.peers;

import io.tidemark.rig.history.Recorder;
import java.io.IOException;
import java.util.List;

/** A system that carries changes to readers, as one machine sees it. */
interface Peer {
  /** This machine's nodes, not yet started. */
  List<Node> nodes();

  /** Waits for the servers, loads the first table and starts the traffic. */
  Feed feed(Recorder trace) throws IOException;
}
