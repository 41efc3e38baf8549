package io.tidemark.publish;

import static java.util.stream.Collectors.joining;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.core.Point;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.RefusedException;
import io.tidemark.origin.control.Tenures;
import io.tidemark.origin.control.VersionHistory;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a whole build from undoing the versions that came after the one which its job read. The
 * commit takes the number that follows this history, so no other version can come between.
 */
record Lineage(PublishRequest request, VersionHistory history, List<Hold> holds, Tenures tenures) {
  /**
   * The version that a job was given.
   *
   * @param hold keeps that version; null once the cut has ended
   * @param read false if nobody is known to have read the cut
   */
  private record Input(long version, @Nullable Hold hold, boolean read) {}

  /** The hold on the version that was read, if later builds' changes are to be kept. */
  @Nullable Hold kept() {
    Input input = input();
    return input != null && canKeep(input) ? input.hold : null;
  }

  /** Refuses a build that would undo a rollback, or a build whose changes cannot be kept. */
  void check(Basis basis) {
    Input input = input();
    if (input == null || canKeep(input)) {
      return;
    }
    List<Published> later = history.buildsSince(input.version).orElse(null);
    boolean replaces = !input.read || isPutBack(basis, input);
    if (later == null && replaces) {
      return;
    } else if (later == null) {
      throw refusal(
          "version %d, which has since been rolled back, and would bring its rows back"
              .formatted(input.version));
    }
    // Another run from the same cut is there to be replaced.
    String undone =
        later.reversed().stream()
            .filter(
                build -> build.isChangedOnly() || !(replaces || hasOwnStamp(build.terms().basis())))
            .map(build -> Long.toString(build.number()))
            .collect(joining(", "));
    if (!undone.isEmpty()) {
      throw refusal("version %d, and would undo version %s".formatted(input.version, undone));
    }
  }

  private boolean canKeep(Input input) {
    List<Published> later = history.buildsSince(input.version).orElse(List.of());
    return input.hold != null
        && !later.isEmpty()
        && later.stream().allMatch(Published::isChangedOnly);
  }

  private @Nullable Input input() {
    if (request.changedOnly() || request.forces(Guess.OLDER)) {
      return null;
    }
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
    return input == null || input.version == Hold.NO_VERSION ? null : input;
  }

  private boolean isCutHeld() {
    return holds.stream().anyMatch(this::isCutAtStamp);
  }

  private boolean isCutAtStamp(Hold hold) {
    return hold.kind() == Hold.Kind.CUT && hold.position() == request.at();
  }

  /** An export may give a later version than the cut's, which its mark then holds. */
  private Input input(Hold cut) {
    Optional<Hold> mark = holds.stream().filter(hold -> hold.marksAsRead(cut)).findAny();
    Hold hold = mark.filter(read -> read.version() != Hold.NO_VERSION).orElse(cut);
    return new Input(hold.version(), hold, mark.isPresent());
  }

  /** Of a cut that has ended, only its point or position tells which versions came after it. */
  private @Nullable Input ended() {
    long at = request.at();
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
    // It may not have been live yet. Positions show that only if a change came between.
    long version =
        begunAt(newest) < at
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
  private boolean isPutBack(Basis basis, Input input) {
    return history.all().stream()
        .filter(version -> version.number() > input.version && !version.status().stopped())
        .map(version -> version.terms().basis())
        .anyMatch(old -> old != null && hasOwnStamp(old) && old.files().equals(basis.files()));
  }

  private boolean hasOwnStamp(@Nullable Basis other) {
    return other != null && other.hasStamp(request.at(), request.offsets());
  }

  private static RefusedException refusal(String harm) {
    return new RefusedException(
        "base_replaced",
        "the build was made from %s. Build again from a cut that is taken once the newest version is live, or to publish it as it is add %s"
            .formatted(harm, Guess.OLDER.flag()));
  }
}
