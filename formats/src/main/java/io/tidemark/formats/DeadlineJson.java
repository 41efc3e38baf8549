package io.tidemark.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Deadlines;
import java.util.regex.Pattern;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The {@code expires} of a row or a change: {@code {"auto": 1799000000}}. Where a name is not UTF-8
 * it is a list of pairs, as tags are. One number alone stands for every tag.
 */
public final class DeadlineJson {
  /** Data frames turn a column of whole numbers with gaps into fractions. */
  private static final Pattern SECONDS = Pattern.compile("(-?\\d{1,18})(?:\\.0*)?");

  private DeadlineJson() {}

  /** The deadline that some text spells. */
  public static long parse(String text) {
    var match = SECONDS.matcher(text);
    if (!match.matches()) {
      throw new FormatException(
          "a deadline must be a whole number of Unix seconds, not "
              + BytesJson.quote(text.getBytes(UTF_8)));
    }
    return Deadlines.check(Long.parseLong(match.group(1)));
  }

  static void read(JsonParser in, RowBuilder tags) {
    switch (in.currentToken()) {
      case VALUE_NULL -> {}
      case START_OBJECT -> {
        for (var name = new Encoder(); in.nextToken() == JsonToken.PROPERTY_NAME; name.length(0)) {
          BytesJson.utf8(in, name);
          if (in.nextToken() != JsonToken.VALUE_NULL) {
            tags.expire(name.toBytes(), parse(in.getString()));
          }
        }
      }
      case START_ARRAY -> {
        RowBuilder pairs = tags.forSpelledDeadlines();
        RowJson.readTags(in, pairs);
        for (TagCursor pair = pairs.tags().cursor(); pair.next(); ) {
          tags.expire(pair.name(), parse(new String(pair.value(), UTF_8)));
        }
      }
      default -> tags.expireAll(parse(in.getString()));
    }
  }

  /** Adds the field to an open object, if any of these encoded tags has a deadline. */
  static void writeField(JsonGenerator out, byte[] tags, int offset, int length) {
    if (Deadlines.earliest(tags, offset, offset + length) != Deadlines.NEVER) {
      write(out.writeName("expires"), tags, offset, length);
    }
  }

  /** Writes the deadlines of encoded tags. */
  public static void write(JsonGenerator out, byte[] tags, int offset, int length) {
    var tag = new TagCursor().reset(tags, offset, length);
    boolean text = true;
    while (text && tag.next()) {
      text = BytesJson.isText(tags, tag.nameOffset(), tag.nameLength());
    }
    var _ = text ? out.writeStartObject() : out.writeStartArray();
    for (tag.reset(tags, offset, length); tag.next(); ) {
      if (tag.deadline() != Deadlines.NEVER && text) {
        out.writeNumberProperty(
            new String(tags, tag.nameOffset(), tag.nameLength(), UTF_8), tag.deadline());
      } else if (tag.deadline() != Deadlines.NEVER) {
        BytesJson.write(out.writeStartObject().writeName("name"), tag.name());
        out.writeNumberProperty("value", tag.deadline()).writeEndObject();
      }
    }
    var _ = text ? out.writeEndObject() : out.writeEndArray();
  }
}
