package io.tidemark.publish;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.Reverted;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Tenures;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.log.VoidChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a job that may have read changes which have been reverted. Nothing shows what it made of
 * them, so its rows would bring them back.
 */
public record RevertedInput(VersionHistory history, List<Hold> holds, Tenures tenures) {
  private static final String CODE = "input_reverted";

  public static RevertedInput of(Versions versions) {
    return new RevertedInput(versions.history(), versions.holds(), versions.tenures());
  }

  /**
   * A build of changed rows is from a cut of the newest version, so only its offsets count.
   *
   * @param recorded whether builds record their answers. Until then, any build is taken for one
   * @return the reverts that it passes only on its publisher's word, given now or for an earlier
   *     build
   */
  List<Long> check(PublishRequest request, boolean recorded) {
    List<Published> ancestry = history.ancestry(history.latest().map(Published::number).orElse(0L));
    List<Published> reverts = ancestry.stream().filter(VoidChanges::isRevert).toList();
    if (reverts.isEmpty()) {
      return List.of();
    }
    List<List<Published>> inputs =
        versionsRead(request.cut(), request.at())
            .map(version -> VoidChanges.revertsIn(version, history))
            .toList();
    Map<String, Long> offsets = request.offsets();
    var vouched = new ArrayList<Long>();
    for (Published revert : reverts) {
      Reverted changes = VoidChanges.of(revert);
      // A job by offsets reads the same input night after night, and is asked only once.
      Predicate<Predicate<Basis>> answered =
          alike ->
              request.forces(Guess.REVERTED)
                  || (offsets != null
                      && laterByOffsets(revert, ancestry, request.changedOnly())
                          .filter(earlier -> !recorded || earlier.vouched().contains(revert.number()))
                          .anyMatch(alike));
      boolean inCut =
          !request.changedOnly()
              && request.at() > changes.after()
              && !inputs.stream().allMatch(input -> input.contains(revert));
      if (inCut && !answered.test(earlier -> earlier.at() > changes.after())) {
        throw refusal(revert, "Build again from a new cut, or if the rows owe nothing to them add");
      }
      Optional<String> source = sourceRead(changes, offsets);
      if (source.isPresent() && !answered.test(earlier -> hasRecords(earlier, changes))) {
        throw refusal(
            revert,
            "Have it leave out those records, such as the ones of the source %s. Once the rows owe nothing to them, publish one build with"
                .formatted(Seam.quote(source.get())));
      }
      if (inCut || source.isPresent()) {
        vouched.add(revert.number());
      }
    }
    return vouched;
  }

  private static Stream<Basis> laterByOffsets(
      Published revert, List<Published> ancestry, boolean changedOnly) {
    return ancestry.stream()
        .filter(build -> build.number() > revert.number())
        .flatMap(build -> Stream.ofNullable(build.terms().basis()))
        .filter(basis ->
            (changedOnly ? basis.isChangedOnly() : basis.isWhole()) && basis.offsets() != null);
  }

  /** An old build's offsets may be folded away, but not how far it had the whole log. */
  private static boolean hasRecords(Basis build, Reverted changes) {
    return build.first() >= changes.through() || sourceRead(changes, build.offsets()).isPresent();
  }

  /** A source of which these offsets include a reverted record. */
  private static Optional<String> sourceRead(
      Reverted changes, @Nullable Map<String, Long> offsets) {
    Map<String, Long> firsts =
        Objects.requireNonNullElseGet(
            changes.firstOffsets(),
            () -> changes.sources().stream().collect(Collectors.toMap(name -> name, _ -> 0L)));
    return firsts.entrySet().stream()
        .filter(first ->
            offsets != null
                && offsets.getOrDefault(first.getKey(), Stamp.NOTHING) >= first.getValue())
        .map(Map.Entry::getKey)
        .sorted()
        .findFirst();
  }

  private static NotAllowedException refusal(Published revert, String remedy) {
    return new NotAllowedException(
        CODE,
        "the job may have read changes of %s that version %d reverted, and would bring them back. %s %s"
            .formatted(
                Seam.quote(VoidChanges.of(revert).writer()),
                revert.number(),
                remedy,
                Guess.REVERTED.flag()));
  }

  /**
   * The reverts that stand where a range of the log ends: at a cut, or else in the live version.
   */
  public List<Published> revertsAt(@Nullable String cut, long position) {
    return VoidChanges.revertsIn(cut == null ? live() : versionRead(cut, position), history);
  }

  /**
   * Refuses to continue a job's own copy of the table from a stamp, if other changes were void up
   * to there than now are.
   */
  public void checkContinues(@Nullable String cut, long after, List<Published> standing) {
    List<Published> before = VoidChanges.revertsIn(versionRead(cut, after), history);
    Stream.concat(standing.stream(), before.stream())
        .filter(revert -> standing.contains(revert) != before.contains(revert))
        .filter(revert -> VoidChanges.of(revert).after() < after)
        .findFirst()
        .ifPresent(revert -> {
          throw new NotAllowedException(
              CODE,
              "version %d reverted changes from before the earlier stamp%s, and the log cannot bring the job's own rows into line with that: start again from `tidemark export`"
                  .formatted(
                      revert.number(),
                      standing.contains(revert) ? "" : " and has since been rolled back"));
        });
  }

  /** That of the stamp's own cut, or else the oldest that it can be. */
  private long versionRead(@Nullable String cut, long position) {
    return tenures
        .versionRead(cut, position, holds)
        .orElseGet(() ->
            cutsAt(position)
                .filter(_ -> cut == null)
                .mapToLong(held -> Tenures.asRead(held, holds).version())
                .min()
                .orElseGet(() -> tenures.oldestAt(position).orElseGet(this::live)));
  }

  /** With the cut's own, and any other that was exported there. Release 0.5.0 marked every cut. */
  private Stream<Long> versionsRead(@Nullable String cut, long position) {
    return Stream.concat(
        Stream.of(versionRead(cut, position)),
        cutsAt(position)
            .filter(held -> cut == null || cut.equals(held.name()))
            .flatMap(held ->
                holds.stream().filter(hold -> hold.equals(held) || hold.marksAsReread(held)))
            .map(Hold::version));
  }

  private Stream<Hold> cutsAt(long position) {
    return holds.stream()
        .filter(hold -> hold.kind() == Hold.Kind.CUT && hold.position() == position);
  }

  private long live() {
    return history.live().map(Published::number).orElse(Hold.NO_VERSION);
  }
}
