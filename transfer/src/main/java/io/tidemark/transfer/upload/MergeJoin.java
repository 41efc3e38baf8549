package io.tidemark.transfer.upload;

import io.tidemark.core.Limits;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.RowBuilder;
import io.tidemark.formats.RowJson;
import io.tidemark.formats.table.TableFile;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.upload.MergeBucket.Entry;
import io.tidemark.transfer.upload.MergeBucket.Kind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Lays one bucket's lines of a job over the cut's rows, and prints whole rows. One thread. */
final class MergeJoin {
  private static final int BLOCK_BYTES = 256 << 10;

  private final List<TableFile> files;
  private final List<byte[]> replaced;
  private final Consumer<ByteArrayOutputStream> output;
  private final Map<ByteBuffer, Entry> waiting = new HashMap<>();
  private final RowBuilder parsed = new RowBuilder(Limits.OVERFULL_ROW_BYTES);
  private final RowBuilder merged = new RowBuilder(Limits.OVERFULL_ROW_BYTES);
  private final Encoder row = new Encoder();
  private final ByteArrayOutputStream block = new ByteArrayOutputStream();
  private final JsonGenerator json = JsonStreams.generator(block);
  private long lines;

  /** {@code output} takes whole lines. */
  MergeJoin(List<TableFile> files, List<byte[]> replaced, Consumer<ByteArrayOutputStream> output) {
    this.replaced = replaced;
    this.files = files;
    this.output = output;
  }

  /** Returns how many lines it printed. The job's entries must come before the export's. */
  long run(MergeBucket bucket) throws IOException {
    bucket.forEach(entry -> {
      if (entry.kind() == Kind.EXPORTED) {
        join(entry.bytes());
      } else {
        keep(entry);
      }
    });
    waiting.forEach((key, entry) -> print(key, entry, null));
    json.close();
    output.accept(block);
    return lines;
  }

  private void keep(Entry entry) {
    byte[] key = entry.kind() == Kind.ROW ? new Decoder(entry.bytes()).bytes() : entry.bytes();
    Entry other = waiting.put(ByteBuffer.wrap(key), entry);
    if (other != null) {
      throw new Failure(
          "the key %s is given twice, at %s and at %s"
              .formatted(BytesJson.quote(key), place(other), place(entry)));
    }
  }

  private String place(Entry entry) {
    return files.get(entry.file()).placePrefix() + " " + entry.place();
  }

  private void join(byte[] line) {
    var key =
        ByteBuffer.wrap(JsonStreams.whole(line, 0, line.length, in -> RowJson.readRow(in, parsed)));
    Entry entry = waiting.remove(key);
    if (entry != null) {
      print(key, entry, parsed.tags());
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each key wraps a whole array.
  private void print(ByteBuffer key, Entry entry, @Nullable Tags old) {
    if (entry.kind() == Kind.DELETION) {
      BytesJson.write(json.writeStartObject().writeName("key"), key.array());
      json.writeBooleanProperty("deleted", true).writeEndObject();
    } else if (layOver(entry, old == null ? Tags.EMPTY : old, key.array()) || old != null) {
      RowJson.writeRow(json, row.array(), 0, row.length());
    } else {
      return; // A removal makes no row.
    }
    json.writeRaw('\n');
    lines++;
    if (block.size() >= BLOCK_BYTES) {
      json.flush();
      output.accept(block);
      block.reset();
    }
  }

  /** Leaves the merged row in {@link #row}, and says whether the job set any tag. */
  private boolean layOver(Entry entry, Tags old, byte[] key) {
    var in = new Decoder(entry.bytes());
    in.skip(in.count());
    var named = new HashSet<ByteBuffer>();
    boolean sets = false;
    merged.clear();
    try {
      var given =
          new TagCursor().reset(entry.bytes(), in.offset(), entry.bytes().length - in.offset());
      while (given.next()) {
        named.add(ByteBuffer.wrap(given.name()));
        if (given.deadline() != RowBuilder.REMOVAL) {
          merged.put(given);
          sets = true;
        }
      }
      for (TagCursor tag = old.cursor(); tag.next(); ) {
        if (!named.contains(ByteBuffer.wrap(tag.array(), tag.nameOffset(), tag.nameLength()))
            && !isReplaced(tag)) {
          merged.put(tag);
        }
      }
      merged.writeRow(key, row.length(0));
      if (old.encoded().length <= Limits.ROW_BYTES) {
        Limits.check("a row", row.length() - in.offset(), Limits.ROW_BYTES);
      }
    } catch (IllegalArgumentException e) {
      throw new Failure(place(entry) + ": with the tags that it has, " + e.getMessage(), e);
    }
    return sets;
  }

  private boolean isReplaced(TagCursor tag) {
    for (byte[] prefix : replaced) {
      int end = tag.nameOffset() + Math.min(tag.nameLength(), prefix.length);
      if (Arrays.equals(tag.array(), tag.nameOffset(), end, prefix, 0, prefix.length)) {
        return true;
      }
    }
    return false;
  }
}
