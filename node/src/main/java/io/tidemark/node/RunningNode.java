package io.tidemark.node;

import io.tidemark.core.Node;
import java.util.Set;

/** An origin, relay or sidecar that has started. */
public interface RunningNode extends AutoCloseable {
  /** How others know it, with the ports that it really got. */
  Node node();

  /** What its HTTP port serves, such as {@code GET /v1/cuts}. */
  Set<String> routes();

  /** Leaves cleanly, within a few seconds, and frees its folder and ports. */
  @Override
  void close();
}
