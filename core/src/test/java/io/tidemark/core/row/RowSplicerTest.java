package io.tidemark.core.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Splices are compared with {@link RowEditor}, on rows that earlier splices left. */
class RowSplicerTest {
  private static final byte[] KEY = {'k'};
  private static final List<String> AWKWARD =
      List.of(
          "",
          "0",
          "-0",
          "00",
          "+1",
          "1.",
          ".5",
          "-",
          "0.0",
          "-0.0",
          "1.10",
          "1e3",
          "1:2",
          "é",
          "-0.00000001",
          "0.000000001",
          "99999999.99999999",
          "-99999999.99999999",
          "9999999999999999",
          "-9999999999999999",
          "10000000000000000",
          "1048575",
          "1048576",
          "68719476735",
          "68719476736",
          "9223372036854775807",
          "-9223372036854775808");
  private static final long[] STEPS = {
    1, -1, 0, 1 << 20, -(1L << 36), 9999999999999999L, Long.MAX_VALUE, Long.MIN_VALUE
  };

  @Test
  void aSpliceGivesTheRowDigestSizeAndAnomaliesThatTheEditorGives() {
    int spliced = 0;
    int patched = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 600); seed++) {
      var story = new Story(seed);
      story.run();
      spliced += story.spliced;
      patched += story.patched;
    }
    assertThat(patched).isBetween(1000, spliced - 1000);
  }

  @Test
  void alsoForAsManyChangesAsAHotRowHasInAReplay() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 600) / 4; seed++) {
      var story = new Story(seed);
      story.mostChanges = 60;
      story.run();
    }
  }

  private static final class Story implements RowPacker.Ids {
    private final int seed;
    private final SplittableRandom random;
    private final RowSplicer splicer = new RowSplicer();
    private final RowEditor editor = new RowEditor().loadAbsent(KEY);
    private final int nameCount;
    private final int valueKinds;
    private final int refusedPercent;
    private final String prefix;
    private NameTable names = new NameTable(1, 64);
    private int lastId;
    int mostChanges = 5;
    int spliced;
    int patched;

    Story(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      nameCount = pick(2, 8, 40, 300, 2500);
      valueKinds = random.nextInt(1, 256) & random.nextInt(256);
      refusedPercent = pick(0, 0, 0, 5, 100);
      prefix = List.of("", "segment.", "é", "n".repeat(125)).get(random.nextInt(4));
      lastId = pick(0, 0, 250, 4090);
    }

    private int pick(int... choices) {
      return choices[random.nextInt(choices.length)];
    }

    @Override
    public int of(byte[] name, int offset, int length) {
      int hash = NameTable.hash(name, offset, length);
      int id = names.find(name, offset, length, hash);
      if (id == 0 && random.nextInt(100) >= refusedPercent) {
        id = ++lastId;
        names = names.withRoomFor(id, length);
        names.add(id, name, offset, length);
      }
      return id;
    }

    void run() {
      editor.apply(Change.put(KEY, tags(nameCount)));
      Encoder row = pack();
      for (int step = 0; step < 60; step++) {
        Digest digest = Digest.ofRow(editor.array(), 0, editor.length());
        int length = editor.length();
        var changes = new ArrayList<Change>();
        int anomalies = 0;
        for (int i = pick(1, 1, 2, mostChanges); i > 0; i--) {
          changes.add(change());
          anomalies += editor.apply(changes.getLast()) == RowEditor.Outcome.APPLIED ? 0 : 1;
        }
        var next = new Encoder(0).bytes(KEY);
        int from = next.length();
        if (row.length() > from) {
          spliceWithRot(row, from, changes);
        }
        if (row.length() == from
            || RowLayout.form(row.array()[from]) == RowLayout.PLAIN
            || !splicer.splice(withSlack(row), from, row.length(), changes, names, this, next)) {
          row = pack();
          continue;
        }
        row = next;
        spliced++;
        patched += (RowLayout.word(withSlack(row), from) & RowLayout.PATCHED) == 0 ? 0 : 1;
        var read = new Encoder(0);
        new RowUnpacker().unpack(withSlack(row), 0, row.length(), names, read, null);
        String where = "seed " + seed + ", step " + step;
        assertThat(read.toBytes())
            .as(where)
            .isEqualTo(Arrays.copyOf(editor.array(), editor.length()));
        assertThat(digest.plus(splicer.difference(KEY)))
            .as(where)
            .isEqualTo(Digest.ofRow(read.array(), 0, read.length()));
        assertThat(splicer.grownBytes()).as(where).isEqualTo(read.length() - length);
        assertThat(splicer.anomalies()).as(where).isEqualTo(anomalies);
      }
    }

    /** Any other exception would stop the table, where this one has a shard repaired. */
    private void spliceWithRot(Encoder row, int from, List<Change> changes) {
      byte[] bytes = withSlack(row);
      int reach = Math.min(row.length() - from, pick(7, 30, Integer.MAX_VALUE));
      bytes[from + random.nextInt(reach)] ^= (byte) pick(1 << random.nextInt(8), random.nextInt());
      try {
        if (RowLayout.form(bytes[from]) >= RowLayout.NUMBERS_ONLY) {
          splicer.splice(bytes, from, row.length(), changes, names, (_, _, _) -> 0, new Encoder(0));
        }
      } catch (MalformedException expected) {
        // The scrub finds the rot that a splice carries over.
      }
    }

    /** Nothing may depend on what follows a row. */
    private static byte[] withSlack(Encoder row) {
      byte[] bytes = Arrays.copyOf(row.array(), row.length() + RowLayout.SLACK_BYTES);
      Arrays.fill(bytes, row.length(), bytes.length, (byte) -1);
      return bytes;
    }

    private Encoder pack() {
      var out = new Encoder(0);
      new RowPacker().pack(editor.array(), 0, editor.length(), this, null, out);
      return out;
    }

    private Change change() {
      return switch (random.nextInt(4)) {
        case 0 -> Change.removeTags(KEY, List.of(name().getBytes(UTF_8)));
        case 1 ->
            Change.increment(KEY, name().getBytes(UTF_8), STEPS[random.nextInt(pick(2, 2, 8))]);
        default -> Change.setTags(KEY, tags(pick(1, 1, 3, 20)));
      };
    }

    private Tags tags(int count) {
      var tags = new TreeMap<String, String>();
      for (int i = 0; i < count; i++) {
        tags.put(name(), value());
      }
      return Tags.of(tags);
    }

    private String name() {
      return prefix + random.nextInt(nameCount);
    }

    private String value() {
      int kind = random.nextInt(8);
      return switch ((valueKinds >> kind & 1) == 0 ? -1 : kind) {
        case 0 -> AWKWARD.get(random.nextInt(AWKWARD.size()));
        case 1 -> "" + random.nextLong(-9999999999999999L, 9999999999999999L);
        case 2 -> "" + (random.nextLong() >> random.nextInt(64));
        case 3 -> "" + (1_799_000_000 + random.nextInt(1000));
        case 4 -> random.nextInt(-2, 3) + "." + random.nextInt(pick(10, 1000, 1_000_000_000));
        case 5 -> "x".repeat(pick(0, 1, 2, 127, 128, random.nextInt(9000)));
        case 6 -> "1:".repeat(random.nextInt(70)) + "9".repeat(random.nextInt(2));
        case 7 -> "7";
        default -> "" + random.nextInt(-3, 60);
      };
    }
  }
}
