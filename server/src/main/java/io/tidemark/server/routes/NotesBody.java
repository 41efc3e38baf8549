package io.tidemark.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Limits;
import io.tidemark.core.source.Elections;
import io.tidemark.core.source.Unusable;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.JsonStreams;
import io.tidemark.origin.ledger.FeedNotes;
import io.tidemark.origin.ledger.FieldCounts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads the fields of a source's write that become its {@link FeedNotes}. */
final class NotesBody {
  static final Set<String> FIELDS =
      Set.of(
          "generation",
          "rewind",
          "mark",
          "exclusive",
          "passed_over",
          "unusable",
          "attempt",
          "leader_epoch",
          "election",
          "timestamp_numbers");

  private static final int MESSAGE_LENGTH = 300;

  /** With a whole write of changes beside them, they still fit in a Raft entry. */
  private static final int UNUSABLE_BYTES = 6 << 20;

  private final List<Unusable> unusable = new ArrayList<>();
  private final Set<String> timestampNumbers = new HashSet<>();
  private Elections elections = Elections.NONE;
  private FieldCounts passedOver = FieldCounts.NONE;
  private @Nullable Long generation;
  private @Nullable String mark;
  private boolean exclusive;
  private boolean rewind;
  private long attempt;
  private long bytes;

  /** Reads the value of one of the {@link #FIELDS}. */
  void read(String field, JsonParser in) {
    switch (field) {
      case "generation" -> generation = ChangeJson.readLong(in, field);
      case "attempt" -> attempt = ChangeJson.readLong(in, field);
      case "rewind" -> rewind = flag(in, field);
      case "exclusive" -> exclusive = flag(in, field);
      case "mark" -> mark = text(in, field).isEmpty() ? "" : name(in, "source's mark");
      case "passed_over" -> readPassedOver(in);
      case "leader_epoch" -> {
        long epoch = ChangeJson.readLong(in, field);
        if (epoch < 0 || epoch > Integer.MAX_VALUE) {
          throw new FormatException("leader_epoch must be from 0 to 2147483647");
        }
        elections = elections.plus(new Elections((int) epoch, List.of(), 0));
      }
      case "election" -> elections = elections.plus(new Elections(-1, List.of(election(in)), 0));
      case "timestamp_numbers" -> {
        JsonStreams.expect(in, JsonToken.START_ARRAY, "timestamp_numbers must be a list of tags");
        while (in.nextToken() != JsonToken.END_ARRAY) {
          String tag = encodable(text(in, "a tag's name"));
          Limits.check("a tag's name", tag.getBytes(UTF_8).length, Limits.TAG_NAME_BYTES);
          timestampNumbers.add(tag);
          bytes += 4L + tag.getBytes(UTF_8).length;
          Limits.check("the notes of one write", bytes, UNUSABLE_BYTES);
        }
      }
      default -> {
        JsonStreams.expect(in, JsonToken.START_ARRAY, "unusable must be a list");
        while (in.nextToken() != JsonToken.END_ARRAY) {
          unusable.add(readUnusable(in));
        }
      }
    }
  }

  /**
   * Checks them against the write's offsets.
   *
   * @param uncopied how many more records the write sets aside, without a copy
   */
  FeedNotes notes(long after, long through, long uncopied) {
    if (after < -1 || through < -1 || (through < after && !rewind)) {
      throw new FormatException("after must be at least -1, and through at least after");
    }
    if (attempt < 0 || attempt == Long.MAX_VALUE) {
      throw new FormatException("attempt counts from 0, and must leave room for a higher one");
    }
    if (rewind && (generation == null || through >= after)) {
      throw new FormatException("a rewind needs the source's generation, and through below after");
    }
    if (uncopied < 0 || Long.compareUnsigned(uncopied, rewind ? 0 : through - after) > 0) {
      throw new FormatException("set_aside must count records between after and through");
    }
    for (Unusable each : unusable) {
      if (each.offset() <= after || each.last() < each.offset() || each.last() > through) {
        throw new FormatException("what is unusable must lie between after and through");
      }
    }
    if (uncopied > 0) {
      unusable.add(Unusable.notKept(after + 1, through, uncopied));
    }
    return new FeedNotes(
        generation,
        mark,
        exclusive,
        passedOver,
        List.copyOf(unusable),
        attempt,
        elections,
        Set.copyOf(timestampNumbers));
  }

  private static Elections.Doubt election(JsonParser in) {
    JsonStreams.expect(in, JsonToken.START_OBJECT, "election must be an object");
    long offset = -1;
    long millis = 0;
    for (String field; (field = in.nextName()) != null; ) {
      in.nextToken();
      switch (field) {
        case "offset" -> offset = ChangeJson.readLong(in, field);
        case "time_ms" -> millis = ChangeJson.readLong(in, field);
        default ->
            throw new FormatException(
                "unknown field " + BytesJson.quote(field.getBytes(UTF_8)) + " in election");
      }
    }
    if (offset < 0) {
      throw new FormatException("election needs an offset of 0 or more");
    }
    // A clock that is years ahead must not refuse stamps for years.
    return new Elections.Doubt(offset, Math.clamp(millis, 0, System.currentTimeMillis()));
  }

  private void readPassedOver(JsonParser in) {
    JsonStreams.expect(in, JsonToken.START_OBJECT, "passed_over must be an object of counts");
    var counts = new TreeMap<String, Long>();
    for (String name; (name = in.nextName()) != null; ) {
      in.nextToken();
      long count = ChangeJson.readLong(in, "a count in passed_over");
      if (count < 0 || count > Integer.MAX_VALUE) {
        throw new FormatException("a count in passed_over must be from 0 to 2147483647");
      }
      counts.put(encodable(name), count);
    }
    passedOver = passedOver.plus(counts);
  }

  private Unusable readUnusable(JsonParser in) {
    JsonStreams.expect(in, JsonToken.START_OBJECT, "each of unusable must be an object");
    Long offset = null;
    Long last = null;
    Long records = null;
    String error = null;
    String message = "";
    byte[] key = null;
    byte[] value = null;
    for (String field; (field = in.nextName()) != null; ) {
      in.nextToken();
      switch (field) {
        case "offset" -> offset = ChangeJson.readLong(in, field);
        case "last" -> last = ChangeJson.readLong(in, field);
        case "records" -> records = ChangeJson.readLong(in, field);
        case "error" -> error = name(in, "record's error");
        case "message" -> message = text(in, field);
        case "key" -> key = BytesJson.read(in, "a record's key");
        case "value" -> value = BytesJson.read(in, "a record's value");
        default ->
            throw new FormatException(
                "unknown field " + BytesJson.quote(field.getBytes(UTF_8)) + " in unusable");
      }
    }
    if (offset == null || error == null) {
      throw new FormatException("each of unusable needs an offset and an error");
    }
    long end = last == null ? offset : last;
    if (records != null && (records < 1 || records - 1 > end - offset)) {
      throw new FormatException("records must count some of those from offset to last");
    }
    message = encodable(message.substring(0, Math.min(message.length(), MESSAGE_LENGTH)));
    bytes += 64L + error.length() + message.length();
    bytes += (key == null ? 0L : key.length) + (value == null ? 0 : value.length);
    Limits.check("what one write sets aside", bytes, UNUSABLE_BYTES);
    return new Unusable(
        offset, end, records == null ? end - offset + 1 : records, error, message, key, value);
  }

  /** Half of a surrogate pair becomes a question mark. */
  private static String encodable(String text) {
    return new String(text.getBytes(UTF_8), UTF_8);
  }

  private static String name(JsonParser in, String what) {
    return WriteBody.checkedName(what, text(in, "a " + what));
  }

  private static String text(JsonParser in, String what) {
    JsonStreams.expect(in, JsonToken.VALUE_STRING, what + " must be a string");
    return in.getString();
  }

  private static boolean flag(JsonParser in, String field) {
    if (!in.currentToken().isBoolean()) {
      throw new FormatException(field + " must be true or false");
    }
    return in.getBooleanValue();
  }
}
