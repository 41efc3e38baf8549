package io.tidemark.server.origin.publish;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.Limits;
import io.tidemark.core.Tags;
import io.tidemark.formats.BytesJson;
import io.tidemark.server.origin.control.RefusedException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A build as its {@link UploadBlock}s were spilled. */
final class UploadedRows implements RowSource {
  private record Place(int file, long line) {}

  private interface Visitor {
    void row(Place place, Row row);
  }

  private final Spill spill;
  private final List<String> files;

  /**
   * A partition stays in use for long enough that collections would copy it, and pause for that.
   */
  private final Map<Thread, Encoder> buffers = new ConcurrentHashMap<>();

  /** {@code files} says how each file's places begin, such as "part-3.csv line". */
  UploadedRows(Spill spill, List<String> files) {
    this.spill = spill;
    this.files = files;
  }

  @Override
  public Supplier<Rows> take(int partition) {
    return () ->
        read(partition, buffers.computeIfAbsent(Thread.currentThread(), _ -> new Encoder()));
  }

  @Override
  public long bytes() {
    return spill.rawBytes();
  }

  /** Reads any partition, into memory of its own. */
  Rows read(int partition) {
    return read(partition, new Encoder());
  }

  /** Checks each row, as the uploader is not trusted to have done so. */
  private Rows read(int partition, Encoder records) {
    records.length(0);
    spill.read(partition, records::raw);
    var rows = new Rows();
    forEach(
        records,
        (_, row) -> {
          Decoder.require(Partitions.of(row.hash()) == partition, "a row is out of place");
          Decoder.require(row.tagsLength() <= Limits.ROW_BYTES, "a row is too large");
          Tags.check(row.array(), row.tagsOffset(), row.tagsLength());
          if (!rows.add(row)) {
            throw duplicate(records, row);
          }
        });
    return rows;
  }

  private void forEach(Encoder records, Visitor visitor) {
    for (var in = new Decoder(records.array(), 0, records.length()); in.hasMore(); ) {
      var place = new Place(in.upTo(files.size() - 1), in.varint());
      int length = in.count();
      visitor.row(place, Row.of(records.array(), in.skip(length), length));
    }
  }

  private RefusedException duplicate(Encoder records, Row repeated) {
    var places = new TreeSet<>(Comparator.comparingInt(Place::file).thenComparingLong(Place::line));
    forEach(
        records,
        (place, row) -> {
          if (row.equals(repeated) && places.add(place) && places.size() > 2) {
            places.removeLast();
          }
        });
    return new RefusedException(
        "duplicate_key",
        "duplicate key %s, at %s and at %s: a table holds each key once"
            .formatted(BytesJson.quote(repeated.key()), name(places.first()), name(places.last())));
  }

  private String name(Place place) {
    return files.get(place.file()) + " " + place.line();
  }
}
