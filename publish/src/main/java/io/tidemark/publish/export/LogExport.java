package io.tidemark.publish.export;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.CursorBook;
import io.tidemark.core.source.Cursors;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.JsonStreams;
import io.tidemark.origin.control.Published;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.LogLease;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.log.VoidChanges;
import io.tidemark.publish.work.Job;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tools.jackson.core.JsonGenerator;

/**
 * The changes in a range of the log.
 *
 * @param places whether each gets its position and time, and any writer, source and offset. Only
 *     then are sweeps listed. A change with a deadline always gets its time
 * @param writes whether to mark the end of each write with its chain, one whose offsets are not
 *     new, and one whose source had gone back; and the end of each batch with the bookmarks and
 *     named writers that it moves. A source's last change in a batch says where that leaves the
 *     source, if elsewhere
 * @param reverts whose changes are left out
 */
public record LogExport(
    long after, long through, boolean places, boolean writes, List<Published> reverts) {
  /** Writes the changes as JSON Lines. */
  public void writeTo(OutputStream out, long head, BuildSite site, Job job) {
    Seam.check(Stamp.at(through), 0, head, Map.of());
    try (var lease = LogLease.forExport(site, after, List.of(), job)) {
      Seam.check(Stamp.at(after), lease.after(), head, Map.of());
      var voids = new VoidChanges(reverts, after, null, site, job);
      site.workers()
          .eachStretch(
              job,
              site.log(),
              after,
              through,
              batches -> lines(batches, voids),
              lines -> Export.send(lines, out));
    }
  }

  private ByteArrayOutputStream lines(List<Batch> batches, VoidChanges voids) {
    var lines = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonStreams.generator(lines)) {
      batches.forEach(batch -> write(json, batch, voids));
    }
    return lines;
  }

  private void write(JsonGenerator json, Batch batch, VoidChanges voids) {
    var ends = new HashSet<Long>();
    var repeated = new HashSet<Long>();
    var rewound = new HashSet<Long>();
    String chain = HexFormat.of().toHexDigits(batch.chain());
    var sourceEnds = new HashMap<String, Long>();
    long position = batch.after();
    var writers = new TreeMap<Long, String>();
    if (places) {
      BatchIndex.of(batch)
          .writes()
          .forEach(head -> writers.put(head.firstPosition(), head.writer()));
    }
    for (Write write : writes ? batch.writes() : List.<Write>of()) {
      if (write.gap() < 0) {
        repeated.add(position + 1);
        if (isBehind(write, batch)) {
          rewound.add(position + 1);
        }
      }
      position += write.changes().size();
      ends.add(position);
      sourceEnds.put(write.source(), position);
    }
    var sourceOffsets = new HashMap<Long, Long>();
    if (writes) {
      for (Cursors.Source source : batch.contents().stated().sources()) {
        if (sourceEnds.containsKey(source.name())) {
          sourceOffsets.put(sourceEnds.get(source.name()), source.offset());
        }
      }
    }
    Logged.forEachWithSweeps(
        batch,
        after,
        through,
        logged -> {
          if ((logged.isSweep() && !places) || voids.has(logged.position())) {
            return;
          }
          writeFields(json.writeStartObject(), logged);
          String writer = places ? writers.floorEntry(logged.position()).getValue() : "";
          if (!writer.isEmpty()) {
            json.writeStringProperty("writer", writer);
          }
          if (repeated.contains(logged.position())) {
            json.writeBooleanProperty("repeated", true);
          }
          if (rewound.contains(logged.position())) {
            json.writeBooleanProperty("rewound", true);
          }
          Long sourceOffset = sourceOffsets.get(logged.position());
          if (sourceOffset != null && sourceOffset != logged.offset()) {
            json.writeNumberProperty("source_offset", sourceOffset.longValue());
          }
          if (ends.contains(logged.position())) {
            json.writeBooleanProperty("ends_write", true);
            json.writeStringProperty("chain", chain);
          }
          if (writes && logged.position() == batch.through()) {
            writeMoved(json, batch.contents().stated());
          }
          json.writeEndObject().writeRaw('\n');
        });
  }

  private static void writeMoved(JsonGenerator json, Cursors moved) {
    Base64.Encoder base64 = Base64.getEncoder();
    byte[] bookmarks = new Encoder().list(moved.bookmarks(), Cursors.Bookmark::encode).toBytes();
    json.writeStringProperty("bookmarks", base64.encodeToString(bookmarks));
    if (!moved.writers().isEmpty()) {
      byte[] writers =
          FieldWriter.toBytes(out -> out.messages(1, moved.writers(), Cursors.Writer::write));
      json.writeStringProperty("writers", base64.encodeToString(writers));
    }
  }

  /** Whether the batch leaves the write's source before an earlier change, as a replay does not. */
  private static boolean isBehind(Write write, Batch batch) {
    var book = new CursorBook(Cursors.none(batch.after()));
    book.apply(batch.contents());
    long highest = write.offsets().getFirst() - 1 - write.gap();
    return Objects.requireNonNull(book.source(write.source())).offset() < highest;
  }

  private void writeFields(JsonGenerator json, Logged logged) {
    ChangeJson.writeFields(json, logged.change());
    if (places) {
      json.writeNumberProperty("position", logged.position());
    }
    if (logged.change().time() > 0 && (places || logged.change().tags().hasDeadlines())) {
      json.writeNumberProperty("time", logged.change().time());
    }
    if (places && !logged.source().isEmpty()) {
      json.writeStringProperty("source", logged.source())
          .writeNumberProperty("offset", logged.offset());
    }
  }
}
