package io.tidemark.kafka;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.source.Unusable;
import io.tidemark.formats.ChangeJson;
import io.tidemark.kafka.records.Parsed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import tools.jackson.core.JsonGenerator;

/** What one write carries as it moves a source: changes, and all that could not become one. */
final class Advance {
  /** Of changes and copies together. It is well within the origins' limit on each. */
  private static final int WRITE_BYTES = 2 << 20;

  private record Usable(ConsumerRecord<byte[], byte[]> record, Parsed parsed) {
    long bytes() {
      return parsed.changes().stream().mapToLong(Change::size).sum();
    }
  }

  private final List<Usable> usable = new ArrayList<>();
  private final List<UnusableRecord> unusable = new ArrayList<>();
  private long changes;
  private long bytes;

  void add(ConsumerRecord<byte[], byte[]> record, Parsed parsed) {
    usable.add(new Usable(record, parsed));
    weigh(usable.getLast(), 1);
  }

  void add(UnusableRecord each) {
    unusable.add(each);
    bytes += each.forOrigins().bytes();
  }

  private void weigh(Usable each, long sign) {
    changes += sign * each.parsed.changes().size();
    bytes += sign * each.bytes();
  }

  boolean isTooLarge() {
    return changes > Limits.WRITE_CHANGES || bytes > WRITE_BYTES;
  }

  /** The last offset of its first half, unless it has too little to divide. */
  OptionalLong middle() {
    long[] lasts =
        LongStream.concat(
                usable.stream().mapToLong(each -> each.record.offset()),
                unusable.stream().mapToLong(UnusableRecord::last))
            .sorted()
            .toArray();
    return lasts.length < 2 ? OptionalLong.empty() : OptionalLong.of(lasts[lasts.length / 2 - 1]);
  }

  /** The offset of the last usable record before any that is rejected. */
  OptionalLong usableStart() {
    long first = rejected().mapToLong(UnusableRecord::offset).min().orElse(Long.MAX_VALUE);
    return usable.stream().mapToLong(each -> each.record.offset()).filter(at -> at < first).max();
  }

  Advance between(long after, long through) {
    var part = new Advance();
    usable.stream()
        .filter(each -> each.record.offset() > after && each.record.offset() <= through)
        .forEach(each -> part.add(each.record, each.parsed));
    unusable.stream()
        .filter(each -> each.last() > after && each.last() <= through)
        .forEach(part::add);
    return part;
  }

  List<UnusableRecord> unusable() {
    return List.copyOf(unusable);
  }

  /** The unusable records that were read, and so not those that Kafka had dropped. */
  Stream<UnusableRecord> rejected() {
    return unusable.stream().filter(each -> !each.error().equals(Unusable.EXPIRED));
  }

  /** Takes out the records that hold the changes with these rising indices, one each. */
  List<ConsumerRecord<byte[], byte[]>> removeRecordsOf(List<Integer> indices) {
    var removed = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    List<Usable> all = List.copyOf(usable);
    usable.clear();
    int end = 0;
    for (Usable each : all) {
      end += each.parsed.changes().size();
      if (removed.size() < indices.size() && indices.get(removed.size()) < end) {
        removed.add(each.record);
        weigh(each, -1);
      } else {
        usable.add(each);
      }
    }
    return removed;
  }

  int records() {
    return usable.size();
  }

  long changes() {
    return changes;
  }

  long setAside() {
    return unusable.stream().mapToLong(UnusableRecord::records).sum();
  }

  Map<String, Long> passedOver() {
    var counts = new TreeMap<String, Long>();
    for (Usable each : usable) {
      each.parsed
          .passedOver()
          .forEach(field -> counts.merge(UnusableRecord.sendable(field), 1L, Long::sum));
    }
    return counts;
  }

  /**
   * Writes it into the open body of a write.
   *
   * @param release5 whether to add the fields that origins of 0.4.1 refuse
   */
  void writeFields(JsonGenerator out, boolean release5) {
    List<String> numbered =
        usable.stream()
            .flatMap(each -> each.parsed.timestampNumbers().stream())
            .distinct()
            .toList();
    if (release5 && !numbered.isEmpty()) {
      out.writeArrayPropertyStart("timestamp_numbers");
      numbered.forEach(out::writeString);
      out.writeEndArray();
    }
    out.writeObjectPropertyStart("passed_over");
    passedOver().forEach((field, count) -> out.writeNumberProperty(field, count.longValue()));
    out.writeEndObject().writeArrayPropertyStart("unusable");
    // They get their ids, and are replayed, in this order.
    unusable.sort(Comparator.comparingLong(UnusableRecord::offset));
    for (UnusableRecord each : unusable) {
      each.forOrigins().writeFields(out.writeStartObject());
      out.writeEndObject();
    }
    out.writeEndArray().writeArrayPropertyStart("changes");
    for (Usable each : usable) {
      long made = Math.min(each.record.timestamp() / 1000, Deadlines.LATEST);
      for (Change change : each.parsed.changes()) {
        ChangeJson.writeFields(out.writeStartObject(), change);
        if (release5 && change.op() == Change.Op.INCREMENT && made > 0) {
          out.writeNumberProperty("made", made);
        }
        out.writeNumberProperty("offset", each.record.offset()).writeEndObject();
      }
    }
    out.writeEndArray();
  }
}
