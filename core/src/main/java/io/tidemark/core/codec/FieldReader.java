package io.tidemark.core.codec;

import static io.tidemark.core.codec.FieldWriter.DELIMITED;
import static io.tidemark.core.codec.FieldWriter.FIXED32;
import static io.tidemark.core.codec.FieldWriter.FIXED64;
import static io.tidemark.core.codec.FieldWriter.VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One message that a {@link FieldWriter} wrote. Its fields are read by number, in any order. One
 * that is absent has its default, and one that nobody asks for is passed over. Bad bytes throw
 * {@link MalformedException}.
 */
public final class FieldReader {
  /** Reads one of several kinds of message. */
  @FunctionalInterface
  public interface Kinds<T> {
    /** Gives null for a kind that this release does not know. */
    @Nullable T read(int kind, FieldReader in);
  }

  // The index has two numbers for each field: its tag, and the offset just after that.
  private static final int STRIDE = 2;

  /** Set in the tag of a field that has been asked for. */
  private static final int READ = Integer.MIN_VALUE;

  private final Decoder in;
  private final int start;
  private final int end;
  private int[] index = new int[8 * STRIDE];
  private int used;
  private @Nullable Map<UnknownFields.Place, UnknownFields> unknownWithin;

  /** Takes all that the decoder has left as one message. */
  public FieldReader(Decoder source) {
    in = source.fork();
    start = source.offset();
    while (source.hasMore()) {
      int tag = source.upTo(Integer.MAX_VALUE);
      Decoder.require(tag >>> 3 > 0, "a field with no number");
      source.countItems(1);
      if (used == index.length) {
        index = Arrays.copyOf(index, 2 * used);
      }
      index[used++] = tag;
      index[used++] = source.offset();
      skipValue(source, tag);
    }
    end = source.offset();
  }

  public static FieldReader of(byte[] message) {
    return new FieldReader(new Decoder(message));
  }

  private static void skipValue(Decoder in, int tag) {
    switch (tag & 7) {
      case VARINT -> in.varint();
      case FIXED64 -> in.skip(Long.BYTES);
      case DELIMITED -> in.skip(in.count());
      case FIXED32 -> in.skip(Integer.BYTES);
      default -> throw new MalformedException("a field of an unknown type");
    }
  }

  /** The size of the message in bytes. */
  public int length() {
    return end - start;
  }

  public boolean has(int field) {
    return last(field) >= 0;
  }

  public long uint(int field) {
    return uint(field, 0);
  }

  public long uint(int field, long absent) {
    int at = last(field);
    return at < 0 ? absent : seek(at, VARINT).varint();
  }

  /** A number from 0 to {@code max}. */
  public int upTo(int field, int max) {
    int at = last(field);
    return at < 0 ? 0 : seek(at, VARINT).upTo(max);
  }

  public @Nullable Long optionalUint(int field) {
    return has(field) ? uint(field) : null;
  }

  public long fixed(int field) {
    int at = last(field);
    return at < 0 ? 0 : Long.reverseBytes(seek(at, FIXED64).i64());
  }

  public double real(int field) {
    return Double.longBitsToDouble(fixed(field));
  }

  public boolean bool(int field) {
    return uint(field) != 0;
  }

  public @Nullable Boolean optionalBool(int field) {
    return has(field) ? bool(field) : null;
  }

  /** A constant of an enum that gains more only with a feature. An unknown one is malformed. */
  public <E extends Enum<E>> E constant(int field, E[] values) {
    return values[upTo(field, values.length - 1)];
  }

  /** A later release's constant reads as {@code otherwise}, and counts as an unknown field. */
  public <E extends Enum<E>> E constant(int field, E[] values, E otherwise) {
    long ordinal = uint(field);
    if (ordinal >= 0 && ordinal < values.length) {
      return values[(int) ordinal];
    }
    int at = last(field);
    index[at] &= ~READ;
    return otherwise;
  }

  public String string(int field) {
    int at = last(field);
    return at < 0 ? "" : seek(at, DELIMITED).string();
  }

  public @Nullable String optionalString(int field) {
    return has(field) ? string(field) : null;
  }

  public byte[] bytes(int field) {
    int at = last(field);
    return at < 0 ? new byte[0] : seek(at, DELIMITED).bytes();
  }

  public byte @Nullable [] optionalBytes(int field) {
    return has(field) ? bytes(field) : null;
  }

  /** The field's bytes where they lie, with no copy. */
  public Decoder view(int field) {
    int at = last(field);
    return at < 0 ? in.at(end).fork() : seek(at, DELIMITED).nested();
  }

  public UUID uuid(int field) {
    return value(field, Decoder::uuid);
  }

  public @Nullable UUID optionalUuid(int field) {
    return optionalValue(field, Decoder::uuid);
  }

  public List<Long> uints(int field) {
    var values = new ArrayList<Long>();
    for (Decoder packed = view(field); packed.hasMore(); ) {
      in.countItems(1);
      values.add(packed.varint());
    }
    return Collections.unmodifiableList(values);
  }

  public List<String> strings(int field) {
    return values(field, text -> new String(text.rest(), UTF_8));
  }

  /** A message that must be there. */
  public <T> T message(int field, Function<FieldReader, T> reader) {
    return read(required(field), 0, reader);
  }

  public <T> @Nullable T optionalMessage(int field, Function<FieldReader, T> reader) {
    int at = last(field);
    return at < 0 ? null : read(at, 0, reader);
  }

  public <T> List<T> messages(int field, Function<FieldReader, T> reader) {
    int at = next(field, 0);
    if (at < 0) {
      return List.of();
    }
    var items = new ArrayList<T>();
    for (; at >= 0; at = next(field, at + STRIDE)) {
      items.add(read(at, items.size(), reader));
    }
    return Collections.unmodifiableList(items);
  }

  /** Hands over each message of a list in turn, for a reader that fills a collection of its own. */
  public void forEach(int field, Consumer<FieldReader> reader) {
    for (int at = next(field, 0); at >= 0; at = next(field, at + STRIDE)) {
      reader.accept(seek(at, DELIMITED).nested().fields());
    }
  }

  /** In the order in which it was written. */
  public <T> Map<String, T> map(int field, Function<FieldReader, T> reader) {
    var map = new LinkedHashMap<String, T>();
    messages(field, entry -> Map.entry(entry.string(1), reader.apply(entry)))
        .forEach(entry -> map.put(entry.getKey(), entry.getValue()));
    return Collections.unmodifiableMap(map);
  }

  /** A value that must be there. */
  public <T> T value(int field, Function<Decoder, T> decoder) {
    return decode(required(field), decoder);
  }

  public <T> @Nullable T optionalValue(int field, Function<Decoder, T> decoder) {
    int at = last(field);
    return at < 0 ? null : decode(at, decoder);
  }

  public <T> List<T> values(int field, Function<Decoder, T> decoder) {
    int at = next(field, 0);
    if (at < 0) {
      return List.of();
    }
    var items = new ArrayList<T>();
    for (; at >= 0; at = next(field, at + STRIDE)) {
      items.add(decode(at, decoder));
    }
    return Collections.unmodifiableList(items);
  }

  /**
   * Reads a message that is one of several kinds: its first field's number is the kind, and holds
   * the rest. Gives null for a kind that this release does not know.
   */
  public <T> @Nullable T oneOf(Kinds<T> kinds) {
    Decoder.require(used > 0, "an empty message");
    return kinds.read(number(0), new FieldReader(seek(0, DELIMITED).nested()));
  }

  /** The same where no kind may be passed over: an unknown one is a missing feature. */
  public <T> T oneOf(String what, Kinds<T> kinds) {
    T value = oneOf(kinds);
    if (value == null) {
      throw new MissingFeatureException(
          "only a later release knows kind %d of %s: upgrade this node".formatted(number(0), what));
    }
    return value;
  }

  /**
   * What has not been asked for so far, here and in the messages within. A record that relays
   * forward reads this last, and keeps it.
   */
  public UnknownFields unknown() {
    Encoder own = null;
    for (int at = 0; at < used; at += STRIDE) {
      if ((index[at] & READ) == 0) {
        own = own == null ? new Encoder() : own;
        copy(at, own);
      }
    }
    return own == null && unknownWithin == null
        ? UnknownFields.NONE
        : new UnknownFields(
            own == null ? new byte[0] : own.toBytes(),
            unknownWithin == null ? Map.of() : unknownWithin);
  }

  /** Writes this message again, with each of these fields back in its place. */
  void copyTo(Encoder out, UnknownFields unknown) {
    var seen = new HashMap<Integer, Integer>();
    for (int at = 0; at < used; at += STRIDE) {
      int field = number(at);
      UnknownFields within = unknown.within(field, seen.merge(field, 1, Integer::sum) - 1);
      if (within.isEmpty()) {
        copy(at, out);
      } else {
        var inner = new FieldReader(seek(at, DELIMITED).nested());
        new FieldWriter(out).value(field, inner, (message, to) -> message.copyTo(to, within));
      }
    }
    out.raw(unknown.own());
  }

  private void copy(int at, Encoder out) {
    int from = index[at + 1];
    skipValue(in.at(from), index[at]);
    out.varint(index[at] & ~READ).raw(in.array(), from, in.offset() - from);
  }

  private <T> T read(int at, int item, Function<FieldReader, T> reader) {
    var inner = new FieldReader(seek(at, DELIMITED).nested());
    T value = reader.apply(inner);
    UnknownFields unknown = inner.unknown();
    if (!unknown.isEmpty()) {
      unknownWithin = unknownWithin == null ? new HashMap<>() : unknownWithin;
      unknownWithin.put(new UnknownFields.Place(number(at), item), unknown);
    }
    return value;
  }

  private <T> T decode(int at, Function<Decoder, T> decoder) {
    Decoder bytes = seek(at, DELIMITED).nested();
    T value = decoder.apply(bytes);
    Decoder.require(!bytes.hasMore(), "bytes left over");
    return value;
  }

  private Decoder seek(int at, int type) {
    Decoder.require((index[at] & 7) == type, "a field of the wrong type");
    return in.at(index[at + 1]);
  }

  private int number(int at) {
    return (index[at] & ~READ) >>> 3;
  }

  /** Where the index next has the field, which now counts as read; -1 if it does not. */
  private int next(int field, int from) {
    for (int at = from; at < used; at += STRIDE) {
      if (number(at) == field) {
        index[at] |= READ;
        return at;
      }
    }
    return -1;
  }

  /** Of a field that is written twice, the last counts. */
  private int last(int field) {
    int last = -1;
    for (int at = next(field, 0); at >= 0; at = next(field, at + STRIDE)) {
      last = at;
    }
    return last;
  }

  private int required(int field) {
    int at = last(field);
    if (at < 0) {
      throw new MalformedException("field " + field + " is missing");
    }
    return at;
  }
}
