package io.tidemark.kafka.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Json;
import io.tidemark.formats.JsonStreams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads one record at a time as changes. Safe on any thread. */
public final class RecordReader {
  /** What {@code tidemark sources} counts such records as. */
  static final String NO_RULE = "(no rule matched)";

  private static final byte[] DECODED = "{\"tidemark_decoded\":".getBytes(UTF_8);

  private static final byte[] KEYS = "{\"tidemark_keys\":".getBytes(UTF_8);

  /** The lines before a record whose row is unknown, with a mapping and without. */
  private static final byte[] UNKEYED = "{\"tidemark_keys\":null}\n".getBytes(UTF_8);

  private static final byte[] UNMAPPED = "{\"tidemark_keys\":[]}\n".getBytes(UTF_8);

  /** What a record with no value means. */
  public enum Tombstones {
    DELETE,
    IGNORE
  }

  public enum KeyFormat {
    RAW,
    JSON,
    REGISTRY
  }

  private final @Nullable ValueDecoder decoder;
  private final @Nullable KeyFormat keyFormat;
  private final @Nullable Mapping mapping;
  private final @Nullable Tombstones tombstones;
  private final Template deletedKey;

  /** With nulls, values are changes in JSON, and a record with none is unusable. */
  public RecordReader(
      @Nullable ValueDecoder decoder,
      @Nullable KeyFormat keyFormat,
      @Nullable Mapping mapping,
      @Nullable Tombstones tombstones) {
    this.decoder = decoder;
    this.keyFormat = keyFormat;
    this.mapping = mapping;
    this.tombstones = tombstones;
    deletedKey =
        mapping != null && tombstones == Tombstones.DELETE
            ? mapping.tombstoneKey()
            : fields -> fields.key().get();
  }

  /** Throws {@link IllegalArgumentException} unless the record could be one write. */
  public Parsed read(byte @Nullable [] key, byte @Nullable [] value) {
    if (value == null) {
      return tombstone(key);
    }
    try {
      return readJson(key, decode(value));
    } catch (FormatException e) {
      throw decoder == null && SchemaRegistry.isFramed(value)
          ? new FormatException(
              "the record is not JSON, and may begin with a schema's id: give --schema-registry", e)
          : e;
    }
  }

  /** The same for a value that has been decoded. */
  public Parsed readJson(byte @Nullable [] key, byte[] json) {
    Limits.check("a record", json.length, Limits.WRITE_BYTES);
    if (mapping == null) {
      return unmapped(json);
    }
    var numbered = new ArrayList<String>();
    byte[] changes =
        mapping.apply(
            fields(key, Fields.parse(json)), change -> Timestamp.forEachTag(change, numbered::add));
    if (changes == null) {
      return new Parsed(List.of(), List.of(NO_RULE));
    }
    Parsed parsed = Parsed.of(changes);
    if (!parsed.passedOver().isEmpty()) {
      throw new FormatException(
          "the mapping has a field that no change has: " + parsed.passedOver().getFirst());
    }
    return parsed.withTimestampNumbers(numbered);
  }

  /** With no mapping, every field is read that is not passed over. */
  private Parsed unmapped(byte[] json) {
    if (decoder == null || !(Unreadable.isIn(json) || Timestamp.isIn(json))) {
      return Parsed.of(json);
    }
    JsonNode tree = Fields.parse(json);
    Parsed parsed = Parsed.of(Json.mapper().writeValueAsBytes(tree));
    var numbered = new ArrayList<String>();
    for (JsonNode change : tree.isArray() ? tree : List.of(tree)) {
      change
          .propertyStream()
          .filter(field -> !parsed.passedOver().contains(field.getKey()))
          .forEach(field -> Unreadable.refuse(field.getKey(), field.getValue()));
      Timestamp.forEachTag(change, numbered::add);
    }
    return parsed.withTimestampNumbers(numbered);
  }

  /** The same for a record that was set aside, with or without {@link #copy} and its keys. */
  public Parsed readCopy(byte @Nullable [] key, byte @Nullable [] kept) {
    byte[] marked = kept == null && tombstones == Tombstones.DELETE ? key : kept;
    if (mapping == null
        && marked != null
        && hasKeys(marked)
        && Arrays.mismatch(marked, UNMAPPED) != UNMAPPED.length) {
      throw new FormatException("a mapping makes the key of this record's row: give --mapping");
    }
    byte[] copy = kept == null ? null : withoutKeys(kept);
    byte[] json = copy == null ? null : decodedIn(copy);
    return json == null ? read(key, copy) : readJson(key, json);
  }

  private static byte @Nullable [] decodedIn(byte[] copy) {
    return Arrays.mismatch(copy, DECODED) == DECODED.length
        ? Arrays.copyOfRange(copy, DECODED.length, copy.length - 1)
        : null;
  }

  /**
   * Puts a line before a record's copy, with the keys that the mapping makes of it. An erasure
   * looks for those, and the record may hold only their parts.
   *
   * @throws IllegalArgumentException if the mapping cannot make them
   */
  public byte[] withKeys(byte[] copy, byte @Nullable [] key, byte @Nullable [] value) {
    if (mapping == null) {
      return copy;
    }
    byte[] keys =
        value == null
            ? mapping.keysOfTombstone(fields(key, Fields.NODES.missingNode()))
            : mapping.keysOf(fields(key, Fields.parse(decode(value))));
    return keys == null
        ? copy
        : new Encoder().raw(KEYS).raw(keys).raw("}\n".getBytes(UTF_8)).raw(copy).toBytes();
  }

  /** The same for a record whose row is unknown. */
  public byte[] withUnknownKeys(byte[] copy) {
    return new Encoder().raw(mapping == null ? UNMAPPED : UNKEYED).raw(copy).toBytes();
  }

  /** Whether a copy begins with such a line. A key's does only if its record is a tombstone. */
  public static boolean hasKeys(byte[] copy) {
    return Arrays.mismatch(copy, KEYS) == KEYS.length;
  }

  private static byte[] withoutKeys(byte[] copy) {
    return hasKeys(copy)
        ? Arrays.copyOfRange(copy, new String(copy, ISO_8859_1).indexOf('\n') + 1, copy.length)
        : copy;
  }

  public boolean isMapped() {
    return mapping != null;
  }

  public byte[] copyOfKey(byte[] key) {
    return keyFormat == KeyFormat.REGISTRY ? copy(key) : key;
  }

  /**
   * A value to set aside. It is decoded, so that people can read it and erasure finds its keys.
   *
   * @throws IllegalArgumentException unless all of it can be decoded, as a replay may need the rest
   */
  public byte[] copy(byte[] value) {
    if (decoder == null) {
      return value;
    }
    // Only a mapping can ask for a timestamp's unit.
    byte[] json = mapping == null ? toJson(value) : decode(value);
    if (Unreadable.isIn(json)) {
      throw new FormatException("a part of the record cannot be decoded");
    }
    return new Encoder(value.length).raw(DECODED).raw(json).raw(new byte[] {'}'}).toBytes();
  }

  /** A value's fields, with each timestamp as its number. */
  public byte[] toJson(byte[] value) {
    byte[] json = decode(value);
    return decoder != null && Timestamp.isIn(json)
        ? Json.mapper().writeValueAsBytes(Fields.parse(json))
        : json;
  }

  private byte[] decode(byte[] value) {
    Limits.check("a record", value.length, Limits.WRITE_BYTES);
    return decoder == null ? value : decoder.toJson(value);
  }

  private Parsed tombstone(byte @Nullable [] key) {
    if (tombstones == null) {
      throw new FormatException(
          "the record has no value: say what that means with --tombstones delete|ignore");
    } else if (tombstones == Tombstones.IGNORE) {
      return new Parsed(List.of(), List.of());
    } else if (key == null) {
      throw new FormatException("the record has no value, and no key to delete");
    }
    Fields fields = fields(key, Fields.NODES.missingNode());
    if (mapping != null && !mapping.isForTombstone(fields)) {
      return new Parsed(List.of(), List.of(NO_RULE));
    }
    byte[] json = Json.bytes(deletedKey.fill(fields));
    byte[] row = JsonStreams.whole(json, 0, json.length, in -> BytesJson.read(in, "a key"));
    return new Parsed(List.of(Change.delete(row)), List.of());
  }

  private Fields fields(byte @Nullable [] key, JsonNode value) {
    return new Fields(
        value,
        () -> key == null ? Fields.NODES.nullNode() : Fields.parse(keyAsJson(withoutKeys(key))),
        Fields.NODES.missingNode());
  }

  private byte[] keyAsJson(byte[] key) {
    byte[] json = decodedIn(key);
    if (json != null) {
      return json;
    } else if (keyFormat == null
        && decoder instanceof SchemaRegistry
        && SchemaRegistry.isFramed(key)) {
      throw new FormatException(
          "the key may begin with a schema's id: give --key-format registry|raw");
    }
    return switch (Objects.requireNonNullElse(keyFormat, KeyFormat.RAW)) {
      case RAW -> BoundedJson.of(out -> BytesJson.write(out, key));
      case JSON -> key;
      case REGISTRY -> decode(key);
    };
  }
}
