package io.tidemark.kafka;

import io.tidemark.api.write.WriteSize;
import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.JsonStreams;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * What a Kafka record says.
 *
 * @param passedOver the name of each field in it that means nothing here
 */
public record Parsed(List<Change> changes, List<String> passedOver) {
  /** Throws {@link IllegalArgumentException} unless the record could be one write. */
  public static Parsed of(byte @Nullable [] key, byte @Nullable [] value, Tombstones tombstones) {
    if (value == null) {
      return new Parsed(tombstone(key, tombstones.meaning()), List.of());
    }
    Limits.check("a record", value.length, Limits.WRITE_BYTES);
    return JsonStreams.whole(value, 0, value.length, Parsed::read);
  }

  private static List<Change> tombstone(
      byte @Nullable [] key, Tombstones.@Nullable Meaning meaning) {
    if (meaning == null) {
      throw new FormatException(
          "the record has no value: say what that means with --tombstones delete|ignore");
    } else if (meaning == Tombstones.Meaning.IGNORE) {
      return List.of();
    } else if (key == null) {
      throw new FormatException("the record has no value, and no key to delete");
    }
    return List.of(Change.delete(key));
  }

  private static Parsed read(JsonParser in) {
    var passedOver = new ArrayList<String>();
    if (in.currentToken() != JsonToken.START_ARRAY) {
      return new Parsed(List.of(ChangeJson.read(in, passedOver::add)), passedOver);
    }
    var changes = new ArrayList<Change>();
    var size = new WriteSize();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      changes.add(ChangeJson.read(in, passedOver::add));
      if (!size.add(changes.getLast())) {
        throw new FormatException(WriteSize.TOO_LARGE);
      }
    }
    return new Parsed(changes, passedOver);
  }
}
