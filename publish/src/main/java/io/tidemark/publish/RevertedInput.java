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
  static final String CODE = "input_reverted";

  public static RevertedInput of(Versions versions) {
    return new RevertedInput(versions.history(), versions.holds(), versions.tenures());
  }

  /**
   * A build of changed rows is from a cut of the newest version, so only its offsets count.
   *
   * @param first see {@link Seam#first}; the head, until that is known
   * @param recorded whether builds record their answers. Until then, any build is taken for one
   * @return the reverts that it passes only on its publisher's word, given now or for an earlier
   *     build
   */
  List<Long> check(PublishRequest request, long first, boolean recorded) {
    List<Published> ancestry = history.ancestry(history.latest().map(Published::number).orElse(0L));
    List<Published> reverts = ancestry.stream().filter(VoidChanges::isRevert).toList();
    var vouched = new ArrayList<Long>();
    CopiedReverts copied = CopiedReverts.in(ancestry).orElse(null);
    if (copied != null) {
      long copy = copied.copy().number();
      boolean readEarlier =
          !request.changedOnly()
              && request.at() > 0
              && versionsRead(request.cut(), request.at()).anyMatch(read -> read < copy);
      if (copied.check(request, first, readEarlier, ancestry)) {
        vouched.add(copy);
      }
    }
    if (reverts.isEmpty()) {
      return vouched;
    }
    List<List<Published>> inputs =
        versionsRead(request.cut(), request.at())
            .map(version -> VoidChanges.revertsIn(version, history))
            .toList();
    Map<String, Long> offsets = request.offsets();
    for (Published revert : reverts) {
      Reverted changes = VoidChanges.of(revert);
      // A job by offsets reads the same input night after night, and is asked only once.
      Predicate<Predicate<Basis>> answered =
          alike ->
              request.forces(Guess.REVERTED)
                  || (offsets != null
                      && laterByOffsets(revert, ancestry, request.changedOnly())
                          .filter(
                              earlier -> !recorded || earlier.vouched().contains(revert.number()))
                          .anyMatch(alike));
      boolean inCut =
          !request.changedOnly()
              && request.at() > changes.after()
              && !inputs.stream().allMatch(input -> input.contains(revert));
      if (inCut && !answered.test(earlier -> earlier.at() > changes.after())) {
        throw refusal(revert, "Build again from a new cut, or if the rows owe nothing to them add");
      }
      Optional<String> source = sourceRead(firstOffsets(changes), offsets);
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
    return byOffsets(
        ancestry.stream().filter(build -> build.number() > revert.number()).toList(), changedOnly);
  }

  static Stream<Basis> byOffsets(List<Published> builds, boolean changedOnly) {
    return builds.stream()
        .flatMap(build -> Stream.ofNullable(build.terms().basis()))
        .filter(basis ->
            (changedOnly ? basis.isChangedOnly() : basis.isWhole()) && basis.offsets() != null);
  }

  /** An old build's offsets may be folded away, but not how far it had the whole log. */
  private static boolean hasRecords(Basis build, Reverted changes) {
    return build.first() >= changes.through()
        || sourceRead(firstOffsets(changes), build.offsets()).isPresent();
  }

  static Map<String, Long> firstOffsets(Reverted changes) {
    return Objects.requireNonNullElseGet(
        changes.firstOffsets(),
        () -> changes.sources().stream().collect(Collectors.toMap(name -> name, _ -> 0L)));
  }

  /** A source of which these offsets include a reverted record. */
  static Optional<String> sourceRead(
      Map<String, Long> firsts, @Nullable Map<String, Long> offsets) {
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
