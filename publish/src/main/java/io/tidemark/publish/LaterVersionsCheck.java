package io.tidemark.publish;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Point;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Tenures;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.VoidChanges;
import io.tidemark.publish.merge.Descent.Kept;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a whole build from undoing the versions that came after the one which its job read. The
 * commit takes the number that follows this history, so no other version can come between. A revert
 * is neither kept nor undone, as the build goes without its changes: see {@link RevertedInput}.
 *
 * @param reached see {@link Seam#reached}
 * @param first see {@link Seam#first}
 * @param lost the edits that are damaged on every origin
 */
record LaterVersionsCheck(
    PublishRequest request,
    long reached,
    long first,
    VersionHistory history,
    List<Hold> holds,
    Tenures tenures,
    Set<ChunkId> lost) {
  /**
   * The version that a job was given.
   *
   * @param hold keeps that version; null once the cut has ended
   * @param read false if nobody is known to have read the cut
   */
  private record Input(long version, @Nullable Hold hold, boolean read) {}

  /** The later builds whose changes are to be kept. */
  List<Kept> kept() {
    return Stream.concat(
            keptBuilds().stream().map(build -> kept(build, intactIn(build), false)),
            passedBuilds().stream()
                .filter(this::hasEdits)
                .map(build -> kept(build, Kept.NEWEST, true)))
        .toList();
  }

  private static Kept kept(Published build, long intactIn, boolean passed) {
    Transfer edits = Objects.requireNonNull(build.terms().edits());
    return new Kept(
        build.number(),
        edits,
        Objects.requireNonNull(build.terms().basis()).at(),
        intactIn,
        passed);
  }

  /**
   * The builds of changed rows that the offsets have passed, and that came after a direct write
   * which the job lacks. They may have corrected it, however many whole builds have come since.
   */
  private List<Published> passedBuilds() {
    if (isExempt() || first >= reached) {
      return List.of();
    }
    List<Published> kept = keptBuilds();
    return builds().stream()
        .filter(build -> build.isChangedOnly() && !kept.contains(build))
        .filter(build -> first < begunAt(build) && begunAt(build) < reached)
        .toList();
  }

  private long intactIn(Published build) {
    return ancestry().stream()
        .flatMap(later -> Stream.ofNullable(later.terms().basis()))
        .mapToLong(Basis::kept)
        .filter(merged -> merged >= build.number())
        .min()
        .orElse(Kept.NEWEST);
  }

  /** Those that stand in the newest version, and bear on the log or the builds that it lacks. */
  List<Published> reverts() {
    long oldest = oldestKept();
    return ancestry().stream()
        .filter(VoidChanges::isRevert)
        .filter(revert ->
            VoidChanges.of(revert).through() > first || (oldest != 0 && revert.number() > oldest))
        .toList();
  }

  /** Records what the build relies on, so that it is halted if that is. */
  Basis recorded(Basis basis) {
    long base = history.latest().map(Published::number).orElse(0L);
    long oldest = oldestKept();
    if (oldest != 0) {
      return basis.keeping(oldest, base);
    }
    long live = history.live().map(Published::number).orElse(0L);
    return VoidChanges.revertsIn(live, history).containsAll(reverts())
        ? basis
        : basis.keeping(base + 1, base);
  }

  private long oldestKept() {
    return keptBuilds().stream().mapToLong(Published::number).min().orElse(0);
  }

  /** The history to compare the stamp with, which is rightly behind reverts and kept builds. */
  VersionHistory beforeKept() {
    if (isExempt()) {
      return history;
    }
    List<Published> kept = Stream.concat(keptBuilds().stream(), passedBuilds().stream()).toList();
    Published oldest =
        ancestry().stream()
            .takeWhile(build -> kept.contains(build) || VoidChanges.isRevert(build))
            .reduce((_, next) -> next)
            .orElse(null);
    return oldest == null ? history : history.through(oldest.number() - 1);
  }

  private List<Published> keptBuilds() {
    if (isExempt()) {
      return List.of();
    }
    Input input = input();
    List<Published> sinceCut = input != null && canKeep(input) ? lackedBy(input) : List.of();
    // A warehouse has none of their changes, whenever the job took its cut.
    List<Published> sinceOffsets = request.offsets() == null ? List.of() : unseen();
    return Stream.concat(sinceCut.stream(), sinceOffsets.stream())
        .distinct()
        .filter(this::hasEdits)
        .toList();
  }

  /** Refuses a build that would undo a rollback, or a build whose changes cannot be kept. */
  void check(Basis basis) {
    if (isExempt()) {
      return;
    }
    Input input = input();
    if (input != null) {
      check(basis, input);
      rereads(input).forEach(other -> check(basis, other));
    }
    boolean proven =
        input != null && (input.hold != null || (request.cut() != null && request.point() != null));
    if (!proven || request.offsets() != null) {
      checkByPosition(basis);
    }
  }

  private boolean isExempt() {
    return request.changedOnly() || request.forces(Guess.OLDER);
  }

  /** Nothing says what the job read, so it may be any version that was live at its position. */
  private void checkByPosition(Basis basis) {
    long cut =
        holds.stream()
            .filter(hold -> request.offsets() == null && isCutAtStamp(hold))
            .mapToLong(hold -> input(hold).version)
            .min()
            .orElse(0);
    List<Published> kept = keptBuilds();
    String undone =
        numbers(
            Stream.concat(
                unseen().stream().filter(build -> build.number() > cut && !kept.contains(build)),
                passedBuilds().stream().filter(build -> !hasEdits(build))));
    if (!undone.isEmpty()) {
      throw refusal(
          "input that is not known to be later than version %s, which it would undo"
              .formatted(undone));
    }
    if (request.offsets() != null || isPutBack(basis, 0)) {
      return;
    }
    long settled =
        Math.max(
            cut, history.latest().map(history::wholeBuildBehind).map(Published::number).orElse(0L));
    for (Published rollback : history.all()) {
      if (rollback.number() > settled && rollback.terms().rollbackOf() != 0) {
        history
            .through(rollback.number() - 1)
            .latest()
            .filter(
                left -> mayHaveRead(left, rollback) && history.buildsSince(left.number()).isEmpty())
            .ifPresent(left -> {
              throw refusal(
                  "a position at which version %d was live, which has since been rolled back, and may bring its rows back"
                      .formatted(left.number()));
            });
      }
    }
  }

  /** An earlier run with this very stamp is not its input. */
  private boolean mayHaveRead(Published left, Published rollback) {
    long last =
        left.status() == Published.Status.LIVE
            ? Long.MAX_VALUE
            : Math.max(rollback.position(), tenures.reach().getOrDefault(left.number(), 0L));
    return begunAt(left) <= reached
        && reached <= last
        && (left.isChangedOnly() || (reached > 0 && !hasOwnStamp(left.terms().basis())));
  }

  /**
   * The builds of changed rows that the stamp has not passed, and that the table still reflects.
   */
  private List<Published> unseen() {
    var unseen = new ArrayList<Published>();
    long oldest = 0;
    for (Published build : builds()) {
      Basis basis = build.terms().basis();
      if (basis == null || build.number() < oldest) {
        break;
      } else if (basis.isChangedOnly()
          ? begunAt(build) >= reached
          : mayBeChangedOnly(build)
              && publishedBy(build, basis) > Math.min(first, reached)
              && !hasOwnStamp(basis)) {
        unseen.add(build);
      } else if (basis.kept() == 0) {
        break;
      } else {
        oldest = Math.max(oldest, basis.keptFrom());
      }
    }
    return unseen;
  }

  /** Release 0.4.0 records no position, but a delta has it, and the switch came after it. */
  private long publishedBy(Published build, Basis basis) {
    var replaced = tenures.reach().lowerEntry(build.number());
    long switched = replaced == null ? 0 : replaced.getValue();
    return Math.max(
        basis.first(),
        build.deltas().stream().mapToLong(Transfer::position).min().orElse(switched));
  }

  private List<Published> ancestry() {
    return history.ancestry(history.latest().map(Published::number).orElse(0L));
  }

  private List<Published> builds() {
    return ancestry().stream().filter(build -> !VoidChanges.isRevert(build)).toList();
  }

  private static boolean mayBeChangedOnly(Published build) {
    Basis basis = build.terms().basis();
    return build.number() > 1 && basis != null && !basis.isWhole();
  }

  private boolean hasEdits(Published build) {
    Transfer edits = build.terms().edits();
    return edits != null && !lost.contains(edits.manifest());
  }

  private static String numbers(Stream<Published> builds) {
    return builds.map(Published::number).sorted().map(Object::toString).collect(joining(", "));
  }

  /** The other versions that were exported at its cut, any of which the job may have used. */
  private List<Input> rereads(Input first) {
    return holds.stream()
        .filter(cut -> isCutAtStamp(cut) && input(cut).equals(first))
        .flatMap(cut -> holds.stream().filter(hold -> hold.marksAsReread(cut)))
        .map(mark -> new Input(mark.version(), mark, true))
        .toList();
  }

  private void check(Basis basis, Input input) {
    if (canKeep(input)) {
      return;
    }
    boolean replaces = !input.read || isPutBack(basis, input.version);
    if (isRolledBack(input) && !replaces) {
      throw refusal(
          "version %d, which has since been rolled back, and would bring its rows back"
              .formatted(input.version));
    }
    // Another run from the same cut is there to be replaced.
    String undone =
        numbers(
            lackedBy(input).stream()
                .filter(build ->
                    (mayBeChangedOnly(build) && !isRunOf(basis, build))
                        || !(replaces || hasOwnStamp(build.terms().basis()))));
    if (!undone.isEmpty()) {
      throw refusal("version %d, and would undo version %s".formatted(input.version, undone));
    }
  }

  private boolean canKeep(Input input) {
    List<Published> later = lackedBy(input);
    return input.hold != null
        && !(input.read && isRolledBack(input))
        && !later.isEmpty()
        && later.stream().allMatch(this::hasEdits);
  }

  private boolean isRolledBack(Input input) {
    return history.buildsSince(input.version).isEmpty();
  }

  /** The builds that led to the newest version and not to this one, newest first. */
  private List<Published> lackedBy(Input input) {
    Set<Long> own =
        history.ancestry(input.version).stream().map(Published::number).collect(toSet());
    return builds().stream().filter(build -> !own.contains(build.number())).toList();
  }

  private @Nullable Input input() {
    String name = request.cut();
    // A position of 0 is what a stamp has by default.
    List<Input> held =
        holds.stream()
            .filter(this::isCutAtStamp)
            .filter(cut -> name == null ? request.at() > 0 : name.equals(cut.name()))
            .map(this::input)
            .filter(input -> name != null || input.read)
            .sorted(Comparator.comparingLong(Input::version))
            .toList();
    Input input =
        held.isEmpty()
            ? (name == null && isCutHeld() ? null : ended())
            : held.stream().filter(this::canKeep).findFirst().orElse(held.getLast());
    return input == null || input.version == Hold.NO_VERSION || isOnlyPosition(input)
        ? null
        : input;
  }

  /** Beside offsets, one position may stand for the direct writes night after night. */
  private boolean isOnlyPosition(Input input) {
    boolean mayBeSource =
        input.read && (input.hold != null || (request.cut() != null && isRolledBack(input)));
    return request.offsets() != null && !mayBeSource && !canKeep(input);
  }

  private boolean isCutHeld() {
    return holds.stream().anyMatch(this::isCutAtStamp);
  }

  private boolean isCutAtStamp(Hold hold) {
    return hold.kind() == Hold.Kind.CUT && hold.position() == request.at();
  }

  /** An export may give a later version than the cut's, which its mark then holds. */
  private Input input(Hold cut) {
    Hold hold = Tenures.asRead(cut, holds);
    return new Input(hold.version(), hold, holds.stream().anyMatch(mark -> mark.marksAsRead(cut)));
  }

  /** The job of an ended cut that is not known has read the oldest version that it could have. */
  private @Nullable Input ended() {
    long at = request.at();
    OptionalLong known = tenures.versionRead(request.cut(), at, holds);
    if (known.isPresent()) {
      return new Input(known.getAsLong(), null, true);
    }
    String point = request.cut() == null ? null : request.point();
    Published newest =
        history.all().reversed().stream()
            .filter(version -> !version.status().stopped())
            .filter(version ->
                point == null
                    ? at > 0 && begunAt(version) <= at
                    : !version.commit().hasEpoch()
                        || version.commit().index() <= Point.parse(point).index())
            .findFirst()
            .orElse(null);
    if (newest == null) {
      return null;
    }
    // It may not have been live yet. A typed position is also judged by the builds that it passed.
    long version =
        point != null || begunAt(newest) < at
            ? Math.min(newest.number(), tenures.oldestAt(at).orElse(Long.MAX_VALUE))
            : newest.number();
    return new Input(
        version, null, point != null || Objects.equals(tenures.reach().get(version), at));
  }

  /** A position that the log had reached before the version was published. */
  private static long begunAt(Published version) {
    Basis basis = version.terms().basis();
    return Math.max(version.position(), basis == null ? 0 : basis.at());
  }

  /** Files that were published from this very cut are being put back on purpose. */
  private boolean isPutBack(Basis basis, long read) {
    return history.all().stream()
        .anyMatch(version ->
            version.number() > read && !version.status().stopped() && isRunOf(basis, version));
  }

  private boolean isRunOf(Basis basis, Published version) {
    Basis old = version.terms().basis();
    return old != null
        && !old.isChangedOnly()
        && hasOwnStamp(old)
        && old.files().equals(basis.files());
  }

  /** Two cuts of an idle table have one position, so their names must agree too. */
  private boolean hasOwnStamp(@Nullable Basis other) {
    return other != null
        && other.hasStamp(request.at(), request.offsets())
        && (request.cut() == null || other.cut() == null || request.cut().equals(other.cut()));
  }

  private static NotAllowedException refusal(String harm) {
    return new NotAllowedException(
        "base_replaced",
        "the build was made from %s. Build again from a cut that is taken once the newest version is live, or to publish it as it is add %s"
            .formatted(harm, Guess.OLDER.flag()));
  }
}
