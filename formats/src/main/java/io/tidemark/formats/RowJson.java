package io.tidemark.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Rows as JSON: {@code {"key": "user-17", "tags": {"seen": "3"}}}.
 *
 * <p>JSON's names must be text, so tags with a name that is not UTF-8 are a list instead: {@code
 * [{"name": ..., "value": ...}]}.
 */
public final class RowJson {
  private static final String ROW_SHAPE = "a row must be {\"key\": ..., \"tags\": {...}}";
  private static final String PAIR_SHAPE =
      "a tag in a list must be {\"name\": ..., \"value\": ...}";

  private RowJson() {}

  /**
   * Reads a row's tags into the builder, and returns its key. Where a row's map is null, Spark
   * leaves the field out and pandas writes null: both are a row with no tags.
   */
  public static byte[] readRow(JsonParser in, RowBuilder tags) {
    return readLine(in, tags, /* deletions= */ false, /* merges= */ false).key();
  }

  /** A row's key, and whether the row is to go. */
  public record Line(byte[] key, boolean deleted) {}

  /**
   * As {@link #readRow}. With {@code deletions} it also takes the field "deleted", and with {@code
   * merges} a null value is a {@link RowBuilder#remove removal}.
   */
  public static Line readLine(JsonParser in, RowBuilder tags, boolean deletions, boolean merges) {
    JsonStreams.expect(in, JsonToken.START_OBJECT, ROW_SHAPE);
    JsonToken deleted = null;
    byte[] key = null;
    boolean tagged = false;
    boolean timed = false;
    tags.clear();
    for (String field; (field = in.nextName()) != null; ) {
      in.nextToken();
      if (field.equals("key") && key == null) {
        key = BytesJson.read(in, "a key");
      } else if (field.equals("tags") && !tagged) {
        if (in.currentToken() != JsonToken.VALUE_NULL) {
          readTags(in, tags, merges);
        }
        tagged = true;
      } else if (field.equals("expires") && !timed) {
        DeadlineJson.read(in, tags);
        timed = true;
      } else if (field.equals("deleted") && !deletions) {
        throw new FormatException(
            "unexpected field \"deleted\": only a build with --changed-only or --merge can delete rows");
      } else if (field.equals("deleted") && deleted == null) {
        deleted = in.currentToken();
        if (!deleted.isBoolean() && deleted != JsonToken.VALUE_NULL) {
          throw new FormatException("\"deleted\" must be true or false");
        }
      } else {
        throw new FormatException(
            "unexpected field " + BytesJson.quote(field.getBytes(UTF_8)) + ": " + ROW_SHAPE);
      }
    }
    if (key == null) {
      throw new FormatException("no key: " + ROW_SHAPE);
    } else if (deleted == JsonToken.VALUE_TRUE && !tags.tags().equals(Tags.EMPTY)) {
      throw new FormatException("a row that is deleted has no tags");
    }
    return new Line(key, deleted == JsonToken.VALUE_TRUE);
  }

  public static Tags readTags(JsonParser in) {
    var tags = new RowBuilder();
    readTags(in, tags);
    return tags.tags();
  }

  /** The key of a line that {@link #writeRow} wrote, whose tags it leaves unread. */
  public static byte[] keyOfExported(byte[] line, int offset, int length) {
    try (JsonParser in = Json.mapper().createParser(line, offset, length)) {
      if (in.nextToken() != JsonToken.START_OBJECT || !"key".equals(in.nextName())) {
        throw new FormatException(ROW_SHAPE);
      }
      in.nextToken();
      return BytesJson.read(in, "a key");
    }
  }

  static void readTags(JsonParser in, RowBuilder tags) {
    readTags(in, tags, /* merges= */ false);
  }

  private static void readTags(JsonParser in, RowBuilder tags, boolean merges) {
    if (in.currentToken() == JsonToken.START_ARRAY) {
      while (in.nextToken() != JsonToken.END_ARRAY) {
        readPair(in, tags, merges);
      }
      return;
    }
    JsonStreams.expect(in, JsonToken.START_OBJECT, "tags must be an object of names and values");
    while (in.nextToken() == JsonToken.PROPERTY_NAME) {
      BytesJson.utf8(in, tags.text());
      if (in.nextToken() == JsonToken.VALUE_NULL && merges) {
        byte[] name = tags.text().toBytes();
        tags.text().length(0);
        tags.remove(name);
        continue;
      }
      tags.mark();
      BytesJson.read(in, "a tag's value", tags.text());
      tags.mark();
    }
  }

  private static void readPair(JsonParser in, RowBuilder tags, boolean merges) {
    JsonStreams.expect(in, JsonToken.START_OBJECT, PAIR_SHAPE);
    byte[] name = null;
    byte[] value = null;
    boolean removed = false;
    for (String field; (field = in.nextName()) != null; ) {
      in.nextToken();
      // Spark calls it "key" in the entries of a map.
      if ((field.equals("name") || field.equals("key")) && name == null) {
        name = BytesJson.read(in, "a tag's name");
      } else if (field.equals("value") && value == null) {
        removed = merges && in.currentToken() == JsonToken.VALUE_NULL;
        value = removed ? new byte[0] : BytesJson.read(in, "a tag's value");
      } else {
        throw new FormatException(PAIR_SHAPE);
      }
    }
    if (name == null || value == null) {
      throw new FormatException(PAIR_SHAPE);
    }
    if (removed) {
      tags.remove(name);
    } else {
      tags.put(name, value);
    }
  }

  /** Writes an encoded row: its key behind the key's length, then its tags. */
  public static void writeRow(JsonGenerator out, byte[] row, int offset, int length) {
    var in = new Decoder(row, offset, length);
    int keyLength = in.count();
    out.writeStartObject().writeName("key");
    BytesJson.write(out, row, in.skip(keyLength), keyLength);
    writeTags(out.writeName("tags"), row, in.offset(), offset + length - in.offset());
    DeadlineJson.writeField(out, row, in.offset(), offset + length - in.offset());
    out.writeEndObject();
  }

  public static void writeTags(JsonGenerator out, Tags tags) {
    writeTags(out, tags.encoded(), 0, tags.encoded().length);
  }

  /** Writes encoded tags. */
  public static void writeTags(JsonGenerator out, byte[] tags, int offset, int length) {
    String plain = PlainTags.json(tags, offset, length);
    if (plain != null) {
      out.writeRawValue(plain);
      return;
    }
    var tag = new TagCursor().reset(tags, offset, length);
    while (tag.next()) {
      if (!BytesJson.isText(tags, tag.nameOffset(), tag.nameLength())) {
        writePairs(out, tag.reset(tags, offset, length));
        return;
      }
    }
    out.writeStartObject();
    for (tag.reset(tags, offset, length); tag.next(); ) {
      out.writeName(new String(tags, tag.nameOffset(), tag.nameLength(), UTF_8));
      BytesJson.write(out, tags, tag.valueOffset(), tag.valueLength());
    }
    out.writeEndObject();
  }

  private static void writePairs(JsonGenerator out, TagCursor tag) {
    out.writeStartArray();
    while (tag.next()) {
      BytesJson.write(out.writeStartObject().writeName("name"), tag.name());
      BytesJson.write(out.writeName("value"), tag.value());
      out.writeEndObject();
    }
    out.writeEndArray();
  }
}
