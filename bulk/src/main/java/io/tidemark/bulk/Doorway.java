package io.tidemark.bulk;

import io.tidemark.core.Decoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.io.Link;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A connection that has not yet said which swarm it is for. */
final class Doorway implements Link.Receiver {
  private final Site site;
  private final Swarms swarms;
  private final Link link;
  private @Nullable Neighbour inside;

  Doorway(Site site, Swarms swarms, Link link) {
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
    } else if (Wire.decode(frame) instanceof Message.Join join) {
      Decoder.require(link.peerMayBe(join.node()), "its credentials are not for that node");
      inside = swarms.accept(link, join);
      site.wake();
    } else {
      throw new MalformedException("a bulk connection must start with a join");
    }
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
