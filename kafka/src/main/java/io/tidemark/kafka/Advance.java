package io.tidemark.kafka;

import io.tidemark.core.Change;
import io.tidemark.formats.ChangeJson;
import io.tidemark.kafka.records.Parsed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import tools.jackson.core.JsonGenerator;

/** What one write carries as it moves a source: changes, and all that could not become one. */
final class Advance {
  private record Usable(ConsumerRecord<byte[], byte[]> record, Parsed parsed) {}

  private final List<Usable> usable = new ArrayList<>();
  private final List<UnusableRecord> unusable = new ArrayList<>();

  void add(ConsumerRecord<byte[], byte[]> record, Parsed parsed) {
    usable.add(new Usable(record, parsed));
  }

  void add(UnusableRecord each) {
    unusable.add(each);
  }

  /** Takes out the records that hold the changes with these rising indices, one each. */
  List<ConsumerRecord<byte[], byte[]>> removeRecordsOf(List<Integer> changes) {
    var removed = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    List<Usable> all = List.copyOf(usable);
    usable.clear();
    int end = 0;
    for (Usable each : all) {
      end += each.parsed.changes().size();
      if (removed.size() < changes.size() && changes.get(removed.size()) < end) {
        removed.add(each.record);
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
    return usable.stream().mapToLong(each -> each.parsed.changes().size()).sum();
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

  /** Writes it into the open body of a write. */
  void writeFields(JsonGenerator out) {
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
      for (Change change : each.parsed.changes()) {
        ChangeJson.writeFields(out.writeStartObject(), change);
        out.writeNumberProperty("offset", each.record.offset()).writeEndObject();
      }
    }
    out.writeEndArray();
  }
}
