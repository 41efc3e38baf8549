package io.tidemark.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.TagCursor;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.Made;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Changes as JSON: {@code {"op": "increment", "key": "user-17", "name": "seen", "by": 1}}. */
public final class ChangeJson {
  /** A change with the {@code offset} that its JSON gave, if any. */
  public record Entry(Change change, OptionalLong offset) {}

  private ChangeJson() {}

  /** Reads a change that is all that the range holds, such as one line or one Kafka record. */
  public static Change parse(byte[] bytes, int offset, int length) {
    return JsonStreams.whole(bytes, offset, length, ChangeJson::read);
  }

  /** Reads a change that has no offset. */
  public static Change read(JsonParser in) {
    Entry entry = readEntry(in);
    if (entry.offset().isPresent()) {
      throw new FormatException("only a change from a source has an offset");
    }
    return entry.change();
  }

  /**
   * Reads a change from a producer that adds fields of its own, {@code offset} among them. A field
   * of another operation is still an error.
   *
   * @param passedOver is told the name of each field that no operation has
   */
  public static Change read(JsonParser in, Consumer<String> passedOver) {
    return readEntry(in, passedOver, new Fields(false)).change();
  }

  /** The same for a line of the log, which may be a sweep. */
  public static Change readLogged(JsonParser in, Consumer<String> passedOver) {
    return readEntry(in, passedOver, new Fields(true)).change();
  }

  /** Reads a change that may have an offset. */
  public static Entry readEntry(JsonParser in) {
    return readEntry(in, null, new Fields(false));
  }

  private static Entry readEntry(
      JsonParser in, @Nullable Consumer<String> passedOver, Fields fields) {
    JsonStreams.expect(in, JsonToken.START_OBJECT, "a change must be a JSON object");

    try {
      for (String field; (field = in.nextName()) != null; ) {
        in.nextToken();
        if (fields.logged && field.equals("shards")) {
          fields.readShards(in);
        } else if (passedOver != null
            && (field.equals("offset")
                || (field.equals("made") && !fields.logged)
                || !Fields.NAMES.contains(field))) {
          passedOver.accept(field);
          in.skipChildren();
        } else if (field.equals("time") && (fields.given & Fields.EXPIRES) != 0) {
          // A line of the log can be written again. It then gets a new time.
          var _ = readLong(in, "time");
        } else {
          fields.read(field, in);
        }
      }
      return new Entry(fields.change(), fields.offset);
    } catch (IllegalArgumentException e) {
      throw new FormatException(JsonStreams.explain(e), e);
    }
  }

  /** Reads a whole number of 64 bits, given as a number or as decimal text. */
  public static long readLong(JsonParser in, String what) {
    String problem = what + " must be a whole number that fits in 64 bits";
    if (in.currentToken() != JsonToken.VALUE_STRING) {
      JsonStreams.expect(in, JsonToken.VALUE_NUMBER_INT, problem);
    }
    try {
      return Long.parseLong(in.getString());
    } catch (NumberFormatException e) {
      throw new FormatException(problem, e);
    }
  }

  public static void write(JsonGenerator out, Change change) {
    writeFields(out.writeStartObject(), change);
    out.writeEndObject();
  }

  /** Writes a change into an open object, so that the caller can add fields. */
  public static void writeFields(JsonGenerator out, Change change) {
    out.writeStringProperty("op", name(change.op()));
    BytesJson.write(out.writeName("key"), change.key());
    TagCursor tag = change.tags().cursor();
    switch (change.op()) {
      case PUT, SET_TAGS -> RowJson.writeTags(out.writeName("tags"), change.tags());
      case DELETE, ERASE, UNERASE -> {}
      case SWEEP ->
          out.writeName("shards")
              .writeArray(new int[] {change.firstShard(), change.endShard()}, 0, 2);
      case REMOVE_TAGS -> {
        out.writeName("names").writeStartArray();
        while (tag.next()) {
          BytesJson.write(out, tag.name());
        }
        out.writeEndArray();
      }
      case INCREMENT -> {
        tag.next();
        BytesJson.write(out.writeName("name"), tag.name());
        out.writeNumberProperty("by", change.by());
        if (Made.of(change) != 0) {
          out.writeNumberProperty("made", Made.of(change));
        }
      }
    }
    DeadlineJson.writeField(out, change.tags().encoded(), 0, change.tags().encoded().length);
    if (change.ttl() > 0) {
      out.writeStringProperty("ttl", change.ttl() + "s");
    }
  }

  private static String name(Change.Op op) {
    return switch (op) {
      case PUT -> "put";
      case DELETE -> "delete";
      case SET_TAGS -> "set_tags";
      case REMOVE_TAGS -> "remove_tags";
      case INCREMENT -> "increment";
      case ERASE -> "erase";
      case UNERASE -> "unerase";
      case SWEEP -> "sweep";
    };
  }

  /** A change's fields, which may come in any order. */
  private static final class Fields {
    private static final List<String> NAMES =
        List.of("op", "key", "tags", "names", "name", "by", "offset", "ttl", "expires", "made");
    private static final int OP = 1;
    private static final int KEY = 2;
    private static final int TAGS = 4;
    private static final int NAME_LIST = 8;
    private static final int NAME_AND_BY = 16 | 32;
    private static final int OFFSET = 64;
    private static final int EXPIRES = 256;
    private static final int LIFETIME = 128 | EXPIRES;
    private static final int MADE = 512;
    private static final byte[] NONE = {};

    private final boolean logged;
    private int seen;
    private int given;
    private String op = "";
    private byte[] key = NONE;
    private @Nullable RowBuilder tags;
    private @Nullable Duration ttl;
    private @Nullable Change sweep;
    private List<byte[]> names = List.of();
    private byte[] name = NONE;
    private long by;
    private long made;
    private OptionalLong offset = OptionalLong.empty();

    Fields(boolean logged) {
      this.logged = logged;
    }

    private RowBuilder tags() {
      if (tags == null) {
        tags = new RowBuilder();
      }
      return tags;
    }

    void readShards(JsonParser in) {
      sweep = Change.sweepShards(in.nextIntValue(0), in.nextIntValue(0));
      in.nextToken();
    }

    private static Duration ttl(JsonParser in) {
      String text = in.getString();
      if (text.startsWith("-")) {
        throw new FormatException("a ttl cannot be negative");
      }
      try {
        return Units.duration(text);
      } catch (IllegalArgumentException e) {
        throw new FormatException(
            "a ttl must be a number with its unit, such as 90s, 10m, 24h or 30d, not "
                + BytesJson.quote(text.getBytes(UTF_8)),
            e);
      }
    }

    void read(String field, JsonParser in) {
      int index = NAMES.indexOf(field);
      if (index < 0 || (seen & 1 << index) != 0) {
        String quoted = BytesJson.quote(field.getBytes(UTF_8));
        throw new FormatException((index < 0 ? "unknown field " : "repeated field ") + quoted);
      }
      seen |= 1 << index;
      // Serializers write null for the fields that a change does not use.
      if (in.currentToken() == JsonToken.VALUE_NULL && (1 << index & (OP | KEY)) == 0) {
        return;
      }
      given |= 1 << index;
      switch (field) {
        case "op" -> {
          JsonStreams.expect(in, JsonToken.VALUE_STRING, "op must be a string");
          op = in.getString();
        }
        case "key" -> key = BytesJson.read(in, "a key");
        case "tags" -> RowJson.readTags(in, tags());
        case "expires" -> DeadlineJson.read(in, tags());
        case "ttl" -> ttl = ttl(in);
        case "names" -> names = names(in);
        case "name" -> name = BytesJson.read(in, "a tag's name");
        case "by" -> by = readLong(in, "by");
        case "made" -> made = readLong(in, "made");
        default -> offset = OptionalLong.of(readLong(in, "offset"));
      }
    }

    private static List<byte[]> names(JsonParser in) {
      JsonStreams.expect(in, JsonToken.START_ARRAY, "names must be a list");
      var names = new ArrayList<byte[]>();
      for (long bytes = 0; in.nextToken() != JsonToken.END_ARRAY; ) {
        names.add(BytesJson.read(in, "a tag's name"));
        bytes += names.getLast().length + 2;
        Limits.check("a list of names", bytes, Limits.ROW_BYTES);
      }
      return names;
    }

    private Change increment() {
      if (tags == null) {
        return Change.increment(key, name, by);
      }
      tags.put(name, NONE);
      return new Change(Change.Op.INCREMENT, key, tags.tags(), by);
    }

    Change change() {
      if (sweep != null) {
        return sweep;
      }
      return switch (op) {
        case "put" -> checked(TAGS, () -> Change.put(key, tags().tags()));
        case "delete" -> checked(0, () -> Change.delete(key));
        case "set_tags" -> checked(TAGS, () -> Change.setTags(key, tags().tags()));
        case "remove_tags" -> checked(NAME_LIST, () -> Change.removeTags(key, names));
        case "increment" -> checked(NAME_AND_BY, this::increment);
        case "erase" -> checked(0, () -> Change.erase(key));
        case "unerase" -> checked(0, () -> Change.unerase(key));
        default ->
            throw new FormatException(
                ((given & OP) == 0 ? "no op" : "unknown op " + BytesJson.quote(op.getBytes(UTF_8)))
                    + ": use put, delete, set_tags, remove_tags, increment, erase or unerase");
      };
    }

    private Change checked(int own, Supplier<Change> maker) {
      int wrong = (given & ~(OFFSET | LIFETIME | MADE)) ^ (OP | KEY | own);
      if (wrong != 0) {
        String verb = (given & Integer.lowestOneBit(wrong)) == 0 ? "needs the" : "takes no";
        throw new FormatException(
            "%s %s field \"%s\""
                .formatted(op, verb, NAMES.get(Integer.numberOfTrailingZeros(wrong))));
      }
      Change change = maker.get();
      if (tags != null && tags.hasDeadlines() && !change.op().setsTags()) {
        throw new FormatException("only put, set_tags and increment take a deadline");
      }
      Change whole = ttl == null ? change : change.withTtl(ttl);
      return (given & MADE) == 0
          ? whole
          : whole.madeAt(Instant.ofEpochSecond(Math.clamp(made, 0, Deadlines.LATEST + 1)));
    }
  }
}
