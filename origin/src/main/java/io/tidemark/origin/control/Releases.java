package io.tidemark.origin.control;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Point;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import io.tidemark.core.version.VersionState;
import io.tidemark.core.version.VersionStates;
import io.tidemark.origin.control.Published.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The versions and the rollout in progress, with their legal transitions. A transition that names a
 * rollout or step that has passed changes nothing, so a command that arrives twice is harmless.
 */
public record Releases(VersionHistory history, @Nullable Wave wave) {
  static final Releases EMPTY = new Releases(VersionHistory.EMPTY, null);
  private static final int MAX_QUEUED = 32;

  /**
   * Starts the id of a rollback that commits only while a halt calls for it. Those of 0.2.0 start
   * otherwise, so its entries replay as they first applied.
   */
  static final String AFTER_HALT = "halt@";

  /** {@code chain} is asked only if the version is new and may be committed. */
  Releases commit(
      NewVersion version,
      Supplier<VersionChain> chain,
      Point commit,
      long logAfter,
      long nowMillis) {
    boolean again =
        history
            .get(version.number())
            .filter(known -> known.manifests().contains(version.link().manifest()))
            .isPresent();
    if (again || history.withId(version.terms().id()).isPresent()) {
      return this;
    }
    if (version.number() != history.next()) {
      throw new NotAllowedException(
          "version_moved",
          "version %d was published meanwhile: try again".formatted(history.next() - 1));
    }
    boolean rollback = version.terms().rollbackOf() != 0;
    if (!rollback) {
      checkRoom();
    } else if (version.terms().id().startsWith(AFTER_HALT)
        && !(needsRollback() && restoresLive(version.terms()))) {
      throw new NotAllowedException("not_needed", "a later build has replaced the halted version");
    }
    var published =
        new Published(
            version.number(),
            version.terms(),
            commit,
            nowMillis,
            version.position(),
            version.rows(),
            version.rowBytes(),
            chain.get(),
            version.deltas(),
            history.live().isEmpty() ? Status.LIVE : Status.QUEUED,
            nowMillis,
            "");
    if (!rollback) {
      return new Releases(history.add(published, logAfter), wave).startNext(List.of(), nowMillis);
    }
    String why = "replaced by the rollback to version " + version.terms().rollbackOf();
    VersionHistory stopped =
        history.map(old ->
            switch (old.status()) {
              case ROLLING -> old.with(Status.HALTED, nowMillis, why);
              case QUEUED -> old.with(Status.WITHDRAWN, nowMillis, why);
              case LIVE, RETIRED, HALTED, WITHDRAWN -> old;
            });
    return new Releases(stopped.add(published, logAfter), null)
        .startNext(wave == null ? List.of() : wave.canaries(), nowMillis);
  }

  void checkRoom() {
    if (queued().size() >= MAX_QUEUED) {
      throw new NotAllowedException(
          "too_many_queued",
          MAX_QUEUED + " versions already wait for their rollout: see 'tidemark rollout status'");
    }
  }

  /** The canaries of a stopped rollout go first again, since they have the table that is bad. */
  private Releases startNext(List<String> canaries, long nowMillis) {
    if (wave != null || queued().isEmpty()) {
      return this;
    }
    Published next = queued().getFirst();
    Wave first = Wave.first(next, canaries);
    return new Releases(
        history.replace(next.with(Status.ROLLING, nowMillis, "")),
        restoresLive(next) ? first.at(Wave.LAST_STEP) : first);
  }

  /** Such a version needs no canaries, and halting it would only leave them on the bad table. */
  boolean restoresLive(Published version) {
    return restoresLive(version.terms());
  }

  private boolean restoresLive(Terms terms) {
    return history.live().filter(live -> live.number() == terms.rollbackOf()).isPresent();
  }

  public List<Published> queued() {
    return history.all().stream().filter(version -> version.status() == Status.QUEUED).toList();
  }

  /** The version being rolled out, if any. */
  public Optional<Published> rolling() {
    return wave == null ? Optional.empty() : history.get(wave.version());
  }

  Releases draft(long version, List<String> canaries) {
    return wave == null || wave.version() != version
        ? this
        : new Releases(history, wave.withCanaries(canaries));
  }

  Releases advance(long version, int fromStep, long nowMillis) {
    if (wave == null
        || wave.version() != version
        || wave.step() != fromStep
        || wave.held()
        || wave.paused()) {
      return this;
    }
    if (fromStep < Wave.LAST_STEP) {
      boolean oneWave = rolling().orElseThrow().terms().oneWave();
      return new Releases(history, wave.at(oneWave ? Wave.LAST_STEP : fromStep + 1));
    }
    VersionHistory promoted =
        history.map(old ->
            switch (old.status()) {
              case ROLLING -> old.with(Status.LIVE, nowMillis, "");
              case LIVE -> old.with(Status.RETIRED, nowMillis, "");
              case HALTED -> old.with(Status.WITHDRAWN, nowMillis, old.note());
              case QUEUED, RETIRED, WITHDRAWN -> old;
            });
    return new Releases(promoted, null).startNext(List.of(), nowMillis);
  }

  Releases stage(long version, int step, int percent) {
    return wave == null || wave.version() != version || wave.step() != step || !wave.mayStageEarly()
        ? this
        : new Releases(history, wave.staging(percent));
  }

  /**
   * A queued build goes out in the halted one's place, unless that would end an operator's pause,
   * or stop at the canaries while others serve a vetoed table. The queue is then withdrawn, and the
   * live table restored.
   */
  Releases halt(Command.Halt command, long nowMillis) {
    if (wave == null || wave.version() != command.version()) {
      return this;
    }
    boolean pastCanaries = wave.step() > 0 || lastHalted().isPresent();
    boolean nextIsHeld = !queued().isEmpty() && queued().getFirst().terms().hold();
    boolean withdraw = command.heedsWaits() && (wave.paused() || (pastCanaries && nextIsHeld));
    String why = "withdrawn when version " + wave.version() + " was halted: publish it again";
    VersionHistory stopped =
        history.map(old ->
            switch (old.status()) {
              case ROLLING -> old.with(Status.HALTED, nowMillis, command.reason());
              case QUEUED -> withdraw ? old.with(Status.WITHDRAWN, nowMillis, why) : old;
              case LIVE, RETIRED, HALTED, WITHDRAWN -> old;
            });
    return new Releases(stopped, null).startNext(wave.canaries(), nowMillis);
  }

  private Optional<Published> lastHalted() {
    return history.newest(version -> version.status() == Status.HALTED);
  }

  Releases steer(Command.Steer command) {
    if (wave == null || wave.version() != command.version()) {
      throw new NotAllowedException("no_rollout", "no rollout is in progress");
    }
    return steered(wave, command.pause(), "");
  }

  Releases note(Command.NoteAbsences command) {
    if (wave == null || wave.version() != command.version()) {
      return this;
    }
    Wave noted = wave.with(command.absences());
    return command.pauseReason().isEmpty()
        ? new Releases(history, noted)
        : steered(noted, true, command.pauseReason());
  }

  private Releases steered(Wave from, boolean pause, String reason) {
    Published rolling = rolling().orElseThrow();
    String note = from.paused() && pause ? rolling.note() : reason;
    return new Releases(
        history.replace(rolling.with(Status.ROLLING, rolling.statusMillis(), note)),
        from.steered(pause));
  }

  /**
   * Takes a newer snapshot of a version that is still in service, or if asked one as new. A version
   * that has none of its own takes it even once retired. Later chains then start from it too.
   */
  Releases addSnapshot(long number, Transfer snapshot, boolean orAsNew) {
    Published version = history.get(number).orElse(null);
    VersionChain old = version == null ? null : version.chain();
    if (version == null || old == null) {
      return this;
    }
    boolean first = !old.deltas().isEmpty();
    long latestReplaced = orAsNew || first ? snapshot.position() : snapshot.position() - 1;
    if (!(first || version.status().inService()) || old.last().position() > latestReplaced) {
      return this;
    }
    return new Releases(
        history
            .replace(version.with(new VersionChain(snapshot), version.deltasAndLink()))
            .map(later ->
                later.chain() == null
                    ? later
                    : later.with(later.chain().rebased(number, snapshot), later.deltas())),
        wave);
  }

  Releases dropDelta(ChunkId manifest) {
    return new Releases(
        history.map(version ->
            version.with(
                version.chain(),
                version.deltas().stream()
                    .filter(delta -> !delta.manifest().equals(manifest))
                    .toList())),
        wave);
  }

  /** Whether a rollout was halted and nothing has been published to take its canaries off it. */
  public boolean needsRollback() {
    Published halted = lastHalted().orElse(null);
    if (halted == null) {
      return false;
    }
    // A held build that took the rollback's number does not reach those on the halted version.
    return wave == null
        || (wave.held() && rolling().orElseThrow().publishedMillis() > halted.statusMillis());
  }

  /**
   * The version that a rollback restores.
   *
   * @param wanted 0 for the previous one
   */
  public Published rollbackTarget(long wanted) {
    return rollbackTarget(wanted, Past.NONE);
  }

  /** The same, which may also be one that only the past still holds. */
  Published rollbackTarget(long wanted, Past past) {
    Published target = wanted == 0 ? previous() : history.get(wanted).orElse(null);
    if (target == null) {
      throw new NotAllowedException(
          "no_such_version",
          wanted == 0
              ? "there is no earlier version to go back to"
              : "there is no version %d: see 'tidemark versions'".formatted(wanted));
    }
    if (target.snapshot() == null
        && past.eras().stream().noneMatch(era -> era.version() == target.number())) {
      throw new NotAllowedException(
          "version_gone",
          "version %d can no longer be restored, as its snapshot or the log since has been cleaned up: publish that table again"
              .formatted(target.number()));
    }
    return target;
  }

  /** What a rollback that names no version restores; null if it would be refused. */
  public @Nullable Published defaultTarget() {
    try {
      return rollbackTarget(0);
    } catch (NotAllowedException none) {
      return null;
    }
  }

  /** The table that the fleet had before the newest build: what is still going out is not it. */
  private @Nullable Published previous() {
    long newest = history.next() - 1;
    if (history.get(newest).filter(version -> version.terms().rollbackOf() != 0).isPresent()) {
      throw needsTo("version %d is itself a rollback".formatted(newest));
    }
    Published previous =
        history
            .live()
            .filter(live -> live.number() < newest)
            .or(() -> history.newest(version -> version.status() == Status.RETIRED))
            .orElse(null);
    if (previous != null && history.all().stream().anyMatch(later -> undoes(later, previous))) {
      throw needsTo("version %d has been rolled back from".formatted(previous.number()));
    }
    return previous;
  }

  private static NotAllowedException needsTo(String why) {
    return new NotAllowedException("needs_to", why + ": name the version to go back to with --to");
  }

  private static boolean undoes(Published rollback, Published version) {
    long restored = rollback.terms().rollbackOf();
    return restored != 0 && restored < version.number() && version.number() < rollback.number();
  }

  /** A rollback that was itself stopped undoes nothing. */
  VersionStates states() {
    long live = history.live().map(Published::number).orElse(0L);
    var states = new HashMap<Long, VersionState>();
    long restored = Long.MAX_VALUE;
    for (Published version : history.all().reversed()) {
      states.put(version.number(), version.status().state(version.number() > restored));
      long of = version.terms().rollbackOf();
      if (of != 0 && !version.status().stopped()) {
        // One that restores a later table, which was stopped, leaves the live one too.
        restored = Math.min(restored, version.number() > live && of > live ? live - 1 : of);
      }
    }
    return VersionStates.of(states);
  }

  /** What subscribers may load, or pass through on a chain of deltas. */
  List<Catalog.Version> offered() {
    var offered = new ArrayList<Catalog.Version>();
    long restored = Long.MAX_VALUE;
    for (Published version : history.all().reversed()) {
      Status status = version.status();
      if (status.inService()) {
        List<Transfer> deltas = status.stopped() ? List.of() : version.deltas();
        offered.add(
            new Catalog.Version(
                version.number(),
                version.chain(),
                deltas,
                version.commit(),
                version.terms().rollbackOf()));
      } else if (!status.stopped() && !version.deltas().isEmpty() && version.number() <= restored) {
        // A chain serves each step briefly, so it must not lead through a table rolled back from.
        offered.add(
            new Catalog.Version(
                version.number(),
                null,
                version.deltasAndLink(),
                version.commit(),
                version.terms().rollbackOf()));
      }
      if (version.terms().rollbackOf() != 0) {
        restored = Math.min(restored, version.terms().rollbackOf());
      }
    }
    return List.copyOf(offered.reversed());
  }

  void write(FieldWriter out) {
    out.messages(1, history.all(), Published::write).message(2, wave, Wave::write);
  }

  static Releases read(FieldReader in) {
    return new Releases(
        new VersionHistory(in.messages(1, Published::read)), in.optionalMessage(2, Wave::read));
  }

  /** As releases up to 0.3.0 stored it. */
  static Releases decode(Decoder in, int format) {
    return new Releases(
        new VersionHistory(in.list(Published::decode)),
        in.optional(wave -> Wave.decode(wave, format)));
  }
}
