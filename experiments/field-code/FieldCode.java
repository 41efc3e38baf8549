import com.github.luben.zstd.Zstd;
import io.tidemark.core.Change;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.codec.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Each change is coded alone and ends on a byte, so frames of any size cost alike. It learns the
 * frequent keys and names, each key position's alphabet, and the forms and ranges of numbers.
 */
final class FieldCode {
  static final String TEXT = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz.:";
  final Top keys, names, forms;
  final boolean flatNames;
  final int nameBits;
  final byte[][] alphabets;
  final long[][] lows;
  final int[][] widths;
  final long deadlineBase;

  static String text(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  static int bits(long count) {
    return 64 - Long.numberOfLeadingZeros(Math.max(1, count) - 1);
  }

  static final class Top {
    final Map<String, Integer> ranks = new HashMap<>();
    final List<byte[]> items = new ArrayList<>();

    Top(Map<String, Integer> counts, int most, int least) {
      counts.entrySet().stream()
          .filter(e -> e.getValue() >= least)
          .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
          .limit(most)
          .forEach(e -> {
            ranks.put(e.getKey(), items.size());
            items.add(e.getKey().getBytes(StandardCharsets.ISO_8859_1));
          });
    }

    int size() {
      return items.size();
    }

    int of(byte[] item) {
      return ranks.getOrDefault(text(item), -1);
    }
  }

  static byte[] form(byte[] value) {
    byte[] form = value.clone();
    for (int i = 0; i < form.length; i++) if (form[i] >= '0' && form[i] <= '9') form[i] = '0';
    return form;
  }

  /** The runs of digits, as numbers. Null if one is too long. */
  static long[] numbers(byte[] value) {
    long[] all = new long[4];
    for (int i = 0, n = 0; i < value.length; i++) {
      int from = i;
      for (; i < value.length && value[i] >= '0' && value[i] <= '9'; i++) {
        if (n == all.length || i - from >= 16) return null;
        all[n] = all[n] * 10 + value[i] - '0';
      }
      n += i > from ? 1 : 0;
    }
    return all;
  }

  FieldCode(List<Change> past, int mostNames, int mostKeys) {
    Map<String, Integer> keyCounts = new HashMap<>(),
        nameCounts = new HashMap<>(),
        formCounts = new HashMap<>();
    int length = past.getFirst().key().length;
    var seen = new boolean[length][256];
    long deadline = 0;
    for (Change change : past) {
      keyCounts.merge(text(change.key()), 1, Integer::sum);
      for (int i = 0; i < length && change.key().length == length; i++)
        seen[i][change.key()[i] & 255] = true;
      for (var tag = change.tags().cursor(); tag.next(); ) {
        nameCounts.merge(text(tag.name()), 1, Integer::sum);
        if (change.op() == Change.Op.PUT || change.op() == Change.Op.SET_TAGS)
          formCounts.merge(text(form(tag.value())), 1, Integer::sum);
        deadline = tag.deadline() == Deadlines.NEVER ? deadline : tag.deadline();
      }
    }
    deadlineBase = deadline;
    keys = new Top(keyCounts, mostKeys, 3);
    names = new Top(nameCounts, mostNames, 2);
    forms = new Top(formCounts, 30, 200);
    nameBits = bits(names.size());
    long ranked = 0, uses = 0;
    for (int i = 0; i < names.size(); i++) {
      int count = nameCounts.get(text(names.items.get(i)));
      ranked += (long) count * (4 + 31 - Integer.numberOfLeadingZeros(i + 2));
      uses += count;
    }
    flatNames = uses * nameBits < ranked;
    alphabets = new byte[length][];
    for (int i = 0; i < length; i++) {
      var letters = new Encoder();
      for (int c = 0; c < 128; c++) if (seen[i][c]) letters.u8(c);
      alphabets[i] = letters.toBytes();
    }
    lows = new long[forms.size()][4];
    widths = new int[forms.size()][4];
    var highs = new long[forms.size()][4];
    for (long[] low : lows) Arrays.fill(low, Long.MAX_VALUE);
    for (Change change : past) {
      for (var tag = change.tags().cursor(); tag.next(); ) {
        int form = forms.of(form(tag.value()));
        long[] numbers = numbers(tag.value());
        for (int i = 0; form >= 0 && numbers != null && i < 4; i++) {
          lows[form][i] = Math.min(lows[form][i], numbers[i]);
          highs[form][i] = Math.max(highs[form][i], numbers[i]);
          widths[form][i] = bits(highs[form][i] - lows[form][i] + 1);
        }
      }
    }
  }

  int tableBytes() {
    var out = new Encoder();
    List.of(keys, names, forms).forEach(top -> top.items.forEach(out::bytes));
    return Zstd.compress(out.toBytes(), 3).length;
  }

  void write(Change change, Bits out) {
    Change.Op op = change.op();
    out.put(op.ordinal(), 3);
    writeKey(change.key(), out);
    int count = 0;
    for (var tag = change.tags().cursor(); tag.next(); ) count++;
    out.small(op == Change.Op.INCREMENT ? change.by() : count);
    boolean timed = change.tags().hasDeadlines();
    out.put(timed ? 1 : 0, 1);
    long before = deadlineBase;
    for (var tag = change.tags().cursor(); tag.next(); ) {
      int name = names.of(tag.name());
      out.put(name < 0 ? 0 : 1, 1);
      if (name < 0) writeText(tag.name(), out);
      else if (flatNames) out.put(name, nameBits);
      else out.rank(name);
      if (timed) {
        long deadline = tag.deadline() == Deadlines.NEVER ? 0 : tag.deadline(),
            step = deadline - before;
        out.small(step << 1 ^ step >> 63);
        before = deadline;
      }
      if (op == Change.Op.PUT || op == Change.Op.SET_TAGS) writeValue(tag.value(), out);
    }
    out.align();
  }

  void writeKey(byte[] key, Bits out) {
    int rank = keys.of(key);
    out.put(rank < 0 ? 0 : 1, 1);
    if (rank >= 0) {
      out.rank(rank);
      return;
    }
    boolean fits = key.length == alphabets.length;
    for (int i = 0; fits && i < key.length; i++)
      fits = Arrays.binarySearch(alphabets[i], key[i]) >= 0;
    out.put(fits ? 1 : 0, 1);
    if (!fits) writeText(key, out);
    for (int i = 0; fits && i < key.length; i++)
      out.put(Arrays.binarySearch(alphabets[i], key[i]), bits(alphabets[i].length));
  }

  void writeValue(byte[] value, Bits out) {
    int form = forms.of(form(value));
    long[] numbers = form < 0 ? null : numbers(value);
    for (int i = 0; numbers != null && i < 4; i++)
      if ((numbers[i] - lows[form][i]) >>> widths[form][i] != 0) numbers = null;
    out.small(numbers == null ? Math.min(1, forms.size()) : form == 0 ? 0 : form + 1);
    if (numbers == null) writeText(value, out);
    for (int i = 0; numbers != null && i < 4; i++)
      out.put(numbers[i] - lows[form][i], widths[form][i]);
  }

  void writeText(byte[] text, Bits out) {
    boolean plain = true;
    for (byte c : text) plain &= TEXT.indexOf(c) >= 0;
    out.small(text.length);
    out.put(plain ? 1 : 0, 1);
    for (byte c : text) out.put(plain ? TEXT.indexOf(c) : c & 255, plain ? 6 : 8);
  }

  void readText(Bits in, Encoder out) {
    int length = (int) in.small();
    boolean plain = in.get(1) == 1;
    out.varint(length);
    for (int i = 0; i < length; i++) out.u8(plain ? TEXT.charAt((int) in.get(6)) : (int) in.get(8));
  }

  final Encoder tags = new Encoder(1 << 16);

  /** Gives the change's canonical bytes, over which the chain runs. */
  void read(Bits in, Encoder out) {
    int op = (int) in.get(3);
    out.u8(op);
    if (in.get(1) == 1) out.bytes(keys.items.get(in.rank()));
    else if (in.get(1) == 0) readText(in, out);
    else {
      out.varint(alphabets.length);
      for (byte[] letters : alphabets) out.u8(letters[(int) in.get(bits(letters.length))]);
    }
    boolean increment = op == Change.Op.INCREMENT.ordinal();
    long number = in.small(), deadline = deadlineBase;
    boolean timed = in.get(1) == 1;
    tags.length(0);
    for (long left = increment ? 1 : number; left > 0; left--) {
      if (in.get(1) == 0) readText(in, tags);
      else tags.bytes(names.items.get(flatNames ? (int) in.get(nameBits) : in.rank()));
      if (timed) {
        long step = in.small();
        deadline += step >>> 1 ^ -(step & 1);
        Deadlines.append(tags, deadline == 0 ? Deadlines.NEVER : deadline);
      }
      if (op != Change.Op.PUT.ordinal() && op != Change.Op.SET_TAGS.ordinal()) {
        tags.u8(0);
        continue;
      }
      int code = (int) in.small();
      if (code == Math.min(1, forms.size())) {
        readText(in, tags);
        continue;
      }
      int form = Math.max(0, code - 1);
      byte[] shape = forms.items.get(form);
      byte[] to = tags.bytes(shape).array();
      for (int i = 0, n = 0, base = tags.length() - shape.length; i < shape.length; i++) {
        int from = i;
        while (i < shape.length && shape[i] == '0') i++;
        if (i == from) continue;
        long value = in.get(widths[form][n]) + lows[form][n++];
        for (int digit = i - 1; digit >= from; digit--, value /= 10)
          to[base + digit] = (byte) ('0' + value % 10);
      }
    }
    out.bytes(tags.array(), 0, tags.length());
    if (increment) out.varint(number);
    in.align();
  }
}
