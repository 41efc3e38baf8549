package io.tidemark.experiments.widths;

import static io.tidemark.core.row.RowLayout.mask;
import static io.tidemark.core.row.RowLayout.word;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowPacker;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Whole bytes throughout: a count (2), the widths of ids and codes (1) and a base (6); sorted ids
 * of 2 or 3 bytes; a code of 2 to 5 bytes for each; then a tail. A code's low two bits say whether
 * it is a small number, a distance from the base, thousandths, or an offset into the tail.
 */
final class FixedWidth implements Layout {
  private static final int HEADER_BYTES = 9;
  private static final int SMALL = 0;
  private static final int DISTANCE = 1;
  private static final int THOUSANDTHS = 2;
  private static final int TAIL = 3;
  private static final long SMALL_LIMIT = 1 << 20;
  private static final Pattern WHOLE = Pattern.compile("0|[1-9][0-9]{0,13}");
  private static final Pattern SCORE = Pattern.compile("[0-9]\\.[0-9]{3}");

  @Override
  public void pack(byte[] tags, RowPacker.Ids ids, Encoder out) {
    var values = new TreeMap<Integer, String>();
    for (var tag = new TagCursor().reset(tags, 0, tags.length); tag.next(); ) {
      values.put(
          ids.of(tags, tag.nameOffset(), tag.nameLength()), new String(tag.value(), ISO_8859_1));
    }
    long base =
        values.values().stream()
            .filter(WHOLE.asMatchPredicate())
            .mapToLong(Long::parseLong)
            .filter(number -> number >= SMALL_LIMIT)
            .min()
            .orElse(0);
    var tail = new Encoder();
    long[] codes = values.values().stream().mapToLong(value -> code(value, base, tail)).toArray();
    int codeBytes = 2;
    for (long code : codes) {
      codeBytes = Math.max(codeBytes, (71 - Long.numberOfLeadingZeros(code)) / 8);
    }
    int idBytes = values.lastKey() < 1 << 16 ? 2 : 3;
    put(out, codes.length, 2);
    put(out, idBytes | codeBytes << 4, 1);
    put(out, base, 6);
    values.keySet().forEach(id -> put(out, id, idBytes));
    for (long code : codes) {
      put(out, code, codeBytes);
    }
    out.raw(tail.array(), 0, tail.length());
  }

  private static long code(String value, long base, Encoder tail) {
    if (WHOLE.matcher(value).matches()) {
      long number = Long.parseLong(value);
      return number < SMALL_LIMIT ? number << 2 | SMALL : (number - base) << 2 | DISTANCE;
    }
    if (SCORE.matcher(value).matches()) {
      return Long.parseLong(value.replace(".", "")) << 2 | THOUSANDTHS;
    }
    long offset = tail.length();
    tail.bytes(value.getBytes(ISO_8859_1));
    return offset << 2 | TAIL;
  }

  private static void put(Encoder out, long value, int bytes) {
    for (int i = 0; i < bytes; i++) {
      out.u8((int) (value >>> (8 * i)));
    }
  }

  @Override
  public long number(byte[] rows, int at, int id) {
    int count = (int) word(rows, at) & 0xFFFF;
    int idBytes = rows[at + 2] & 15;
    int low = 0;
    for (int left = count; left > 1; left -= left / 2) {
      int middle = low + left / 2;
      low = id(rows, at, middle, idBytes) <= id ? middle : low;
    }
    return id(rows, at, low, idBytes) == id ? value(rows, at, count, low) : 0;
  }

  private static int id(byte[] rows, int at, int tag, int idBytes) {
    return (int) (word(rows, at + HEADER_BYTES + tag * idBytes) & mask(8 * idBytes));
  }

  private static long value(byte[] rows, int at, int count, int tag) {
    int codeBytes = rows[at + 2] >>> 4;
    int codes = at + HEADER_BYTES + count * (rows[at + 2] & 15);
    long code = word(rows, codes + tag * codeBytes) & mask(8 * codeBytes);
    return switch ((int) code & 3) {
      case SMALL -> code >>> 2;
      case DISTANCE -> (code >>> 2) + (word(rows, at + 3) & mask(48));
      default -> 0;
    };
  }

  @Override
  public long match(byte[] rows, int at, boolean[] wanted) {
    int count = (int) word(rows, at) & 0xFFFF;
    int idBytes = rows[at + 2] & 15;
    long answer = 0;
    for (int tag = 0; tag < count; tag++) {
      if (wanted[id(rows, at, tag, idBytes)]) {
        answer += 1 + value(rows, at, count, tag);
      }
    }
    return answer;
  }
}
