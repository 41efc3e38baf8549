package io.tidemark.publish;

import static java.util.stream.Collectors.joining;

import io.tidemark.api.publish.FormerReverts;
import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.write.Copy;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.VoidChanges;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries the question of {@link RevertedInput} to a standby or a restored cluster. Those have the
 * mended rows, but a job may read the same records again, and a standby's log has the changes.
 *
 * @param copy the newest version that came from another cluster
 */
public record CopiedReverts(Published copy, FormerReverts reverts) {
  private static final int NAMES_SHOWN = 10;

  /** What a copy of a version must know; null if no revert stands in it. */
  public static @Nullable FormerReverts of(long version, VersionHistory history) {
    List<Published> ancestry = history.ancestry(version);
    var writers = new HashSet<String>();
    var offsets = new HashMap<String, Long>();
    for (Published each : ancestry) {
      if (VoidChanges.isRevert(each)) {
        writers.add(VoidChanges.of(each).writer());
        addOpen(each, RevertedInput.firstOffsets(VoidChanges.of(each)), ancestry, offsets);
      }
    }
    in(ancestry)
        .ifPresent(copied -> {
          writers.addAll(copied.reverts.writers());
          addOpen(copied.copy, copied.reverts.firstOffsets(), ancestry, offsets);
        });
    return writers.isEmpty() ? null : new FormerReverts(writers, offsets);
  }

  /** Adds a version's offsets, unless the last build of each job by offsets has answered for it. */
  private static void addOpen(
      Published asked, Map<String, Long> firsts, List<Published> ancestry, Map<String, Long> open) {
    List<Basis> lasts =
        Stream.of(false, true)
            .flatMap(changedOnly -> RevertedInput.byOffsets(ancestry, changedOnly).limit(1))
            .toList();
    if (lasts.isEmpty()
        || !lasts.stream()
            .allMatch(last ->
                last.vouched().contains(asked.number())
                    && RevertedInput.sourceRead(firsts, last.offsets()).isPresent())) {
      firsts.forEach((source, offset) -> open.merge(source, offset, Math::min));
    }
  }

  /** Each copy brings all that stands in it, so only the newest counts. */
  static Optional<CopiedReverts> in(List<Published> ancestry) {
    return ancestry.stream()
        .filter(version ->
            version.terms().formerReverts() != null
                || Copy.VERSION_ID.matcher(version.terms().id()).matches())
        .findFirst()
        .flatMap(copy ->
            Optional.ofNullable(copy.terms().formerReverts())
                .map(reverts -> new CopiedReverts(copy, reverts)));
  }

  /**
   * Refuses a build that may bring those changes back, and says whether it passes only on its
   * publisher's word.
   *
   * @param first see {@link Seam#first}
   * @param readEarlier whether its job may have read a version from before the copy
   */
  boolean check(PublishRequest request, long first, boolean readEarlier, List<Published> ancestry) {
    long copiedAt = Objects.requireNonNull(copy.terms().basis()).at();
    boolean fromLog = first < copiedAt || (readEarlier && copiedAt > 0);
    Optional<String> source = RevertedInput.sourceRead(reverts.firstOffsets(), request.offsets());
    Predicate<Predicate<Basis>> answered =
        alike ->
            request.forces(Guess.REVERTED)
                || (request.offsets() != null
                    && RevertedInput.byOffsets(ancestry, request.changedOnly())
                        .filter(earlier -> earlier.vouched().contains(copy.number()))
                        .anyMatch(alike));
    if ((fromLog && !answered.test(_ -> true))
        || (source.isPresent()
            && !answered.test(earlier ->
                RevertedInput.sourceRead(reverts.firstOffsets(), earlier.offsets()).isPresent()))) {
      throw refusal(fromLog || request.at() < copiedAt, source.orElse(null));
    }
    return fromLog || source.isPresent();
  }

  private NotAllowedException refusal(boolean fromLog, @Nullable String source) {
    return new NotAllowedException(
        RevertedInput.CODE,
        "version %d came from a cluster that had reverted changes of %s, and this build may bring them back.%s%s Then publish one build with %s"
            .formatted(
                copy.number(),
                reverts.writers().stream()
                    .sorted()
                    .limit(NAMES_SHOWN)
                    .map(Seam::quote)
                    .collect(joining(", ")),
                fromLog
                    ? " This log may have them too: build from a new cut, or repeat those reverts here with --over-builds."
                    : "",
                source == null
                    ? ""
                    : " Have the job leave out those records, such as the ones of the source %s."
                        .formatted(Seam.quote(source)),
                Guess.REVERTED.flag()));
  }
}
