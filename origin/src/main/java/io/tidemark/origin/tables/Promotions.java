package io.tidemark.origin.tables;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Features;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Wave;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.writes.Promotion;
import io.tidemark.origin.writes.RemoteRows;
import io.tidemark.store.TableView;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells the leader which commands make a build live: a first commit, and a rollout's last step. */
public record Promotions(ControlState state, TableRows rows) {
  /** A first commit's refusal if a change does not fit. */
  static final Outcome.Refused MISFIT =
      new Outcome.Refused(
          Outcome.Reason.NOT_A_NUMBER,
          "a change that was saved during this publish does not fit its row in the build. Publish again to have the row named");

  /** The same while that is not known. */
  static final Outcome.Refused NOT_YET =
      new Outcome.Refused(Outcome.Reason.BUSY, "the leader has yet to load the first table");

  /** Null for any other command. */
  public @Nullable Promotion of(byte[] bytes) {
    Control control = state.control();
    Wave wave = control.releases().wave();
    boolean first = control.history().live().isEmpty();
    if (!first && wave == null) {
      return null;
    }
    return switch (read(bytes)) {
      case Command.Commit commit
          when first && commit.premises() != null && commit.version().terms().mustFit() ->
          new Build(this, commit.version().number(), commit.version().link());
      case Command.Advance(long version, int step)
          when step == Wave.LAST_STEP
              && control.history().get(version).filter(Promotions::isOnTrial).isPresent() ->
          new Build(this, version, null);
      default -> null;
    };
  }

  /** Whether a change that does not fit it is to keep it from going live. */
  static boolean isOnTrial(Published version) {
    return version.terms().mustFit()
        && (version.status() == Published.Status.QUEUED
            || version.status() == Published.Status.ROLLING);
  }

  private static Command read(byte[] bytes) {
    try {
      Command command = Command.fromBytes(bytes);
      return command instanceof Command.Ticketed order ? order.command() : command;
    } catch (MalformedException e) {
      return new Command.Barrier(); // The log answers it.
    }
  }

  /**
   * @param first the link of a first version, which has yet to commit; otherwise null
   */
  private record Build(Promotions site, long version, @Nullable Transfer first)
      implements Promotion {
    @Override
    public long fitsThrough() {
      Optional<VersionCounts> counts =
          site.rows
              .counts(version)
              .filter(_ -> first == null || site.rows.hasStaged(first.manifest()));
      // The build itself has tried the changes up to its position.
      return counts
          .map(known -> known.misfits() > 0 ? MISFIT : known.position())
          .orElse(first == null ? UNKNOWN : first.position());
    }

    @Override
    public boolean canCheckWrites() {
      return site.rows.remote() == null || site.state.features().contains(Features.RELEASE_5_1);
    }

    @Override
    public @Nullable TableView view() {
      return site.rows.viewOf(version);
    }

    @Override
    public @Nullable RemoteRows remote() {
      return site.rows.remoteOf(version);
    }

    @Override
    public boolean isSwitching() {
      return site.state.liveVersion() == version
          && site.rows.figures().stream().noneMatch(table -> table.version() == version);
    }

    @Override
    public Proposal marker() {
      return new Proposal.Command(new Command.Barrier().toBytes());
    }

    /** A step that is not taken is no error. The rollout's pilot tries again, or halts it. */
    @Override
    public Outcome refusal(boolean misfit) {
      return first == null
          ? new Outcome.Answered(0, new byte[0])
          : misfit ? Promotions.MISFIT : NOT_YET;
    }
  }
}
