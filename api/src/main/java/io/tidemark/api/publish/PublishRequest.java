package io.tidemark.api.publish;

import io.tidemark.core.Limits;
import io.tidemark.core.Point;
import io.tidemark.core.row.Deadlines;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a publisher asks for, before it sends any rows.
 *
 * @param id a retry with the same one publishes once
 * @param at the last position that the build reflects; with offsets, of changes with no source
 * @param offsets for each source the last offset in the build
 * @param logId the log that a stamp file names, which shows that {@code cut} wrote it
 * @param files for messages, how places in each file begin, such as "part-3.csv line"
 * @param chain the log's chain at {@code at}, if a stamp file gives it
 * @param followed its version in the cluster that this one follows; null for any other table
 * @param epochs for some sources, the leader epoch of the record at the offset
 * @param ageMs how long ago the table was built, if another cluster has served it
 * @param cut the name of the cut at {@code at}, if a stamp file gives it
 * @param point that at which the cut was taken, if a stamp file gives it
 * @param partial whether the rows are only those that differ from the version that was read
 * @param expiredBy the Unix second by which the job judged what had expired, if it says
 * @param readAt a Unix second at which Kafka still had all that the job read, if it says
 * @param timestampTags the tags that come from Parquet timestamps, or {@link #ANY_TAG}
 * @param liveCounters whether a counter that can be read in two ways is to keep its live value
 * @param reading for one of several parts, how it reads its files: a value for each option and
 *     column. No other part may have another value for one of those
 * @param unfit for such a part, a complaint for each option that fits none of its files
 * @param merged null unless its rows were made by a merge
 * @param reverted null unless it is a revert, which only an operator may publish
 * @param formerReverts null unless another cluster has served it, and reverts stand in it
 */
public record PublishRequest(
    String id,
    long at,
    @Nullable Map<String, Long> offsets,
    @Nullable String logId,
    List<String> files,
    @Nullable Long expectRows,
    Set<Guess> force,
    boolean dryRun,
    boolean hold,
    boolean oneWave,
    @Nullable String chain,
    @Nullable Long followed,
    @Nullable Map<String, Integer> epochs,
    @Nullable Long ageMs,
    @Nullable String cut,
    @Nullable String point,
    @Nullable Boolean partial,
    @Nullable Long expiredBy,
    @Nullable Long readAt,
    @Nullable Set<String> timestampTags,
    @Nullable Boolean liveCounters,
    @Nullable Map<String, String> reading,
    @Nullable List<String> unfit,
    @Nullable Merged merged,
    @Nullable Reverted reverted,
    @Nullable FormerReverts formerReverts) {

  /** The offset of a source of which a table holds nothing. */
  public static final long NOTHING = -1;

  /** The most commands that may upload one build. */
  public static final int MAX_PARTS = 256;

  /** No tag has this name. Among {@link #timestampTags} it stands for all. */
  public static final String ANY_TAG = "";

  private static final int MOST_TIMESTAMP_TAGS = 256;
  private static final long CLOCK_SLACK_SECONDS = 60;

  public PublishRequest {
    Limits.checkId(id);
    if (at < 0 || (offsets != null && offsets.values().stream().anyMatch(end -> end < NOTHING))) {
      throw new IllegalArgumentException("a position must be 0 or more, and an offset -1 or more");
    }
    if (epochs != null && Map.copyOf(epochs).values().stream().anyMatch(epoch -> epoch < 0)) {
      throw new IllegalArgumentException("a leader epoch must be 0 or more");
    }
    if (ageMs != null && (ageMs < 0 || ageMs > System.currentTimeMillis())) {
      throw new IllegalArgumentException("an age must be 0 or more, and start after 1970");
    }
    if (expiredBy != null && (expiredBy < 0 || expiredBy > Deadlines.LATEST)) {
      throw new IllegalArgumentException("the time of expiry must be in Unix seconds, or 0");
    }
    if (readAt != null
        && (readAt < 0 || readAt > System.currentTimeMillis() / 1000 + CLOCK_SLACK_SECONDS)) {
      throw new IllegalArgumentException("read_at must be in Unix seconds, and not in the future");
    }
    if (timestampTags != null) {
      timestampTags =
          timestampTags.size() > MOST_TIMESTAMP_TAGS ? Set.of(ANY_TAG) : Set.copyOf(timestampTags);
      timestampTags.forEach(
          tag -> Limits.check("a tag's name", tag.length(), Limits.TAG_NAME_BYTES));
    }
    if (point != null) {
      Point.parse(point);
    }
    reading = reading == null ? null : Map.copyOf(reading);
    unfit = unfit == null ? null : List.copyOf(unfit);
    files = List.copyOf(files);
    force = Set.copyOf(force);
  }

  /** Starts one with no id, that forces nothing. */
  public static PublishRequestBuilder builder(long position, List<String> files) {
    return new PublishRequestBuilder(position, files);
  }

  private PublishRequestBuilder copy() {
    return new PublishRequestBuilder(this);
  }

  /** Refused with {@code not_newer} unless it is above every followed version published so far. */
  public PublishRequest following(long version) {
    return copy().followed(version).build();
  }

  public PublishRequest forcing(Guess guess) {
    var more = EnumSet.of(guess);
    more.addAll(force);
    return copy().force(more).build();
  }

  public PublishRequest readAs(Map<String, String> how, List<String> complaints) {
    return copy().reading(how).unfit(complaints).build();
  }

  public PublishRequest mergedFrom(@Nullable Merged lines) {
    return copy().merged(lines).build();
  }

  public PublishRequest after(@Nullable FormerReverts reverts) {
    return copy().formerReverts(reverts).build();
  }

  public PublishRequest reverting(Reverted changes) {
    return copy().reverted(changes).build();
  }

  /** Whether two parts' requests differ only in what their own files give. */
  public boolean isOfOneBuildWith(PublishRequest other) {
    return withoutFiles().equals(other.withoutFiles());
  }

  /** In words, something that another part reads otherwise. */
  public Optional<String> readsOtherwiseThan(PublishRequest other) {
    Map<String, String> theirs = Objects.requireNonNullElse(other.reading, Map.of());
    return Objects.requireNonNullElse(reading, Map.<String, String>of()).entrySet().stream()
        .filter(own -> !own.getValue().equals(theirs.getOrDefault(own.getKey(), own.getValue())))
        .findAny()
        .map(own ->
            "%s for %s, where this one has %s"
                .formatted(theirs.get(own.getKey()), own.getKey(), own.getValue()));
  }

  private PublishRequest withoutFiles() {
    return copy()
        .files(List.of())
        .readAt(null)
        .timestampTags(null)
        .reading(null)
        .unfit(null)
        .build();
  }

  /** That of a whole build, from those of its parts in their order. */
  public static PublishRequest ofParts(List<PublishRequest> parts) {
    PublishRequest first = parts.getFirst();
    if (parts.size() == 1) {
      return first;
    }
    var files = new ArrayList<String>();
    for (int i = 0; i < parts.size(); i++) {
      for (String file : parts.get(i).files) {
        files.add("part %d's %s".formatted(i + 1, file));
      }
    }
    return first
        .copy()
        .files(files)
        .readAt(
            parts.stream()
                .flatMap(part -> Stream.ofNullable(part.readAt))
                .min(Long::compare)
                .orElse(null))
        .timestampTags(
            parts.stream()
                .flatMap(part -> Stream.ofNullable(part.timestampTags))
                .flatMap(Set::stream)
                .collect(Collectors.toSet()))
        .build();
  }

  /** For a table that a cluster has served, about which nothing need be guessed. */
  public static PublishRequest trusted(
      String id,
      long at,
      @Nullable Map<String, Long> offsets,
      List<String> files,
      @Nullable Long rows,
      boolean oneWave,
      long ageMs) {
    return builder(at, files)
        .id(id)
        .offsets(offsets)
        .expectRows(rows)
        .force(Guess.ALL)
        .oneWave(oneWave)
        .ageMs(ageMs)
        .build();
  }

  public boolean reverts() {
    return reverted != null;
  }

  public boolean changedOnly() {
    return Objects.equals(partial, true);
  }

  public boolean keepsLiveCounters() {
    return Objects.equals(liveCounters, true);
  }

  /** The right number of rows says more than the parts can. */
  public boolean checksParts() {
    return expectRows == null && !forces(Guess.PARTS);
  }

  public boolean forces(Guess guess) {
    return guess.passedBy(force);
  }
}
