package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Tick;
import java.util.Objects;

/**
 * Decides when a replica may take the place of its {@link Predecessor}: once it has passed that
 * state in the same history, or once the origins have invited the host to adopt theirs.
 */
public final class Succession {
  private final Predecessor former;
  private final ReplicaParts parts;
  private final Target target;
  private final LogReader reader;
  private boolean compared;
  private volatile boolean awaitsAdoption;
  private volatile String obstacle = "";

  Succession(Predecessor former, ReplicaParts parts, Target target) {
    this.former = former;
    this.parts = parts;
    this.target = target;
    reader = new LogReader(parts.env(), parts.feed(), () -> {});
  }

  /** On the loop only. To be asked again and again, also before the table is loaded. */
  public boolean isDue() {
    Served served = parts.served();
    Catalog catalog = parts.feed().catalog();
    Health shown = former.health;
    boolean sameId = catalog != null && catalog.logId().equals(shown.logId());
    boolean comparing = sameId && !compareChains();
    boolean foreign = catalog != null && former.isForeignTo(catalog);
    boolean invited = catalog != null && former.isInvited(catalog, target);
    awaitsAdoption = foreign;
    if (foreign) {
      obstacle = invited || served.foreign() ? "" : Reasons.FOREIGN;
    } else {
      obstacle =
          catalog != null && target.wanted(catalog) < shown.version()
              ? "it has served version %d, and goes back to no earlier one"
                  .formatted(shown.version())
              : "";
    }
    if (!parts.table().loaded()) {
      return false;
    }
    if (foreign && !served.foreign()) {
      return invited && served.freshAsOfNanos() > former.stoppedNanos;
    }
    return !comparing
        && Objects.equals(served.logId(), shown.logId())
        && parts.table().version() >= shown.version()
        && parts.table().position() >= shown.position();
  }

  /**
   * Looks whether the origins' log continues the former one's hash chain, which tells even where no
   * epoch does. False while the batch that would tell is on its way.
   */
  private boolean compareChains() {
    Trail.Point last = former.last;
    Tick tick = parts.recentTick();
    if (parts.served().isOffTheChain()) {
      former.forked = true;
      compared = false;
      return true;
    }
    if (compared || last == null || tick == null) {
      return true;
    }
    if (tick.position() <= last.position()) {
      former.forked =
          tick.position() == last.position() ? tick.chain() != last.chain() : former.forked;
      return true;
    }
    Batch next = reader.next(last.position());
    reader.turn().release();
    if (next != null || reader.foundInsideBatch(last.position())) {
      former.forked = next == null || next.chainBefore() != last.chain();
      compared = true;
    }
    return compared
        || (reader.failing()
            && last.position() < Objects.requireNonNull(parts.feed().catalog()).logAfter());
  }

  /** Whether the origins offer another history than the one that the host is shown. */
  public boolean awaitsAdoption() {
    return awaitsAdoption;
  }

  /** What it waits for that the replica's own reason does not tell; otherwise empty. */
  public String obstacle() {
    return obstacle;
  }
}
