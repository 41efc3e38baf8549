package io.tidemark.bulk;

import io.tidemark.core.Node;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Link;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A connection that has not yet said which swarm and neighbour it is for. */
final class UnclaimedLink implements Link.Receiver {
  private final SwarmHost site;
  private final Swarms swarms;
  private final Link link;
  private Link.@Nullable Receiver inside;

  UnclaimedLink(SwarmHost site, Swarms swarms, Link link) {
    this.site = site;
    this.swarms = swarms;
    this.link = link;
    site.env
        .loop()
        .schedule(
            site.isClosed() ? Duration.ZERO : Neighbour.SILENCE,
            () -> {
              if (inside == null) {
                link.close();
              }
            });
  }

  @Override
  public void onFrame(byte[] frame) {
    if (inside != null) {
      inside.onFrame(frame);
      return;
    }
    switch (BulkWire.decode(frame)) {
      case null -> {} // Only a later release knows it.
      case BulkMessage.Join join -> {
        requireToBe(join.node());
        inside = swarms.accept(link, join);
        site.wake();
      }
      case BulkMessage.Lane lane -> {
        requireToBe(lane.node());
        inside = swarms.accept(link, lane);
      }
      default -> throw new MalformedException("a bulk connection must start with a join");
    }
  }

  private void requireToBe(Node node) {
    Decoder.require(link.peerMayBe(node), "its credentials are not for that node");
  }

  @Override
  public void onDrained() {
    if (inside != null) {
      inside.onDrained();
    }
  }

  @Override
  public void onClose(String reason) {
    if (inside != null) {
      inside.onClose(reason);
    }
  }
}
