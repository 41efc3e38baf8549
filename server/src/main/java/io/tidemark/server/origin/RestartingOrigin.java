package io.tidemark.server.origin;

import io.tidemark.consensus.raft.AbandonedHistoryException;
import io.tidemark.core.Node;
import io.tidemark.node.NodeHost;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an {@link OriginNode}, and replaces one whose memory holds an abandoned history. */
public final class RestartingOrigin implements RunningNode {
  private static final Logger LOG = LoggerFactory.getLogger(RestartingOrigin.class);

  private final NodeOptions node;
  private final OriginOptions options;
  private OriginNode running;
  private boolean closed;

  /** Returns once it listens. */
  public RestartingOrigin(NodeOptions node, OriginOptions options) throws IOException {
    this.node = node;
    this.options = options;
    synchronized (this) {
      running = OriginNode.start(node, options, this::onFailure);
    }
  }

  private void onFailure(Throwable cause) {
    if (cause instanceof AbandonedHistoryException) {
      LOG.warn("Starting again: {}", cause.getMessage());
      Thread.ofPlatform().name("tidemark-restart").start(this::restart);
    } else {
      OriginNode.stop(node.dir(), cause);
    }
  }

  private synchronized void restart() {
    if (!closed) {
      try {
        running.close();
        running = OriginNode.start(node, options, this::onFailure);
      } catch (IOException | RuntimeException e) {
        NodeHost.exit(e);
      }
    }
  }

  @Override
  public synchronized Node node() {
    return running.node();
  }

  @Override
  public synchronized void close() {
    closed = true;
    running.close();
  }
}
