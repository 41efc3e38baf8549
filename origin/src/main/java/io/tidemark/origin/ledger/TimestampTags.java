package io.tidemark.origin.ledger;

import io.tidemark.api.publish.PublishRequest;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps one spelling in each tag that holds timestamps. A Parquet column gives text, and an Avro
 * field a number, so whichever comes second is refused.
 */
final class TimestampTags {
  /** More than a rollback can go back. */
  private static final int BUILDS = 16;

  private static final int NUMBERED = 1024;

  /** A tag to which a source has written a timestamp's number. */
  record Numbered(String source, String tag) {}

  /** Where the latest such write ended. */
  private record Place(long offset, long position) {}

  /** By build, of those that have any. */
  private final TreeMap<Long, Set<String>> columns = new TreeMap<>();

  /** The most recent last. */
  private final SequencedMap<Numbered, Place> numbers = new LinkedHashMap<>();

  private static boolean covers(Set<String> names, String tag) {
    return names.contains(tag) || names.contains(PublishRequest.ANY_TAG);
  }

  /** One of these tags that a build has as text. */
  Optional<String> textAmong(Set<String> tags, long build) {
    Set<String> text = columns.getOrDefault(build, Set.of());
    return tags.stream().filter(tag -> covers(text, tag)).min(String::compareTo);
  }

  boolean hasNumbers(String tag) {
    return numbers.keySet().stream().anyMatch(each -> each.tag.equals(tag));
  }

  void wroteNumbers(IdempotencyKey.Offsets claim, long head) {
    for (String tag : new TreeSet<>(claim.notes().timestampNumbers())) {
      numbers.putLast(new Numbered(claim.source(), tag), new Place(claim.through(), head));
      if (numbers.size() > NUMBERED) {
        numbers.pollFirstEntry();
      }
    }
  }

  /** A number that the log would put on top of one of a build's columns. */
  Optional<Numbered> numberPast(Gate.Build build) {
    Map<String, Long> offsets = build.offsets();
    return numbers.entrySet().stream()
        .filter(each -> covers(build.premises().timestampTags(), each.getKey().tag))
        .filter(each ->
            offsets == null
                ? each.getValue().position > build.at()
                : each.getValue().offset > offsets.getOrDefault(each.getKey().source, -1L))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** A build of changed rows has the columns of its base too. */
  void built(Gate.Build build, long base) {
    var names = new TreeSet<>(build.premises().timestampTags());
    if (build.changedOnly()) {
      names.addAll(columns.getOrDefault(base, Set.of()));
    }
    if (!names.isEmpty()) {
      columns.put(build.number(), names);
    }
    if (columns.size() > BUILDS) {
      columns.pollFirstEntry();
    }
  }

  void write(FieldWriter out, int columnsField, int numbersField) {
    columns.forEach(
        (build, names) -> out.message(columnsField, to -> to.uint(1, build).strings(2, names)));
    numbers.forEach((tag, place) ->
        out.message(
            numbersField,
            to ->
                to.string(1, tag.source)
                    .string(2, tag.tag)
                    .uint(3, place.offset)
                    .uint(4, place.position)));
  }

  void read(FieldReader in, int columnsField, int numbersField) {
    in.forEach(columnsField, each -> columns.put(each.uint(1), new TreeSet<>(each.strings(2))));
    in.forEach(
        numbersField,
        each ->
            numbers.put(
                new Numbered(each.string(1), each.string(2)),
                new Place(each.uint(3), each.uint(4))));
  }
}
