package io.tidemark.load;

import io.tidemark.core.Change;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What an input's copies are known by. Single lines and short stretches recur in a job's next file,
 * and so do long stretches of few different lines, so none of those counts.
 *
 * @param count of its changes
 * @param bag a hash of all changes that is the same in any order. Null if they are so few different
 *     ones that another input may have as many of each
 * @param starts hashes of its first 1, 2, 3 ... 16, 32, 64 ... changes
 * @param parts into how many equal ones its increments are cut
 * @param stretches the increments at the start of each part, if they are varied
 * @param few a hash of each increment, if they are too few for two parts
 * @param oneEdit null if one edit could leave too little of it
 */
record Sketch(
    long count,
    @Nullable Long bag,
    List<Integer> starts,
    int parts,
    List<Stretch> stretches,
    List<Integer> few,
    @Nullable OneEdit oneEdit) {
  private static final int MAX_PARTS = 12;

  /** Fewer changes in a row may match by chance. */
  private static final int SHORTEST = 16;

  /** So may any number, with fewer different ones among them. */
  private static final int VARIED = 4;

  /**
   * A stretch ends once this many of its increments differ from the one before, so that edits spoil
   * few.
   */
  private static final int AMPLE = 32;

  /** Any input may start with fewer different increments of another by chance. */
  private static final int VARIED_IF_FEW = 8;

  /** Sums up all changes. */
  private static final class Sums implements Spool.Visitor {
    private final Stretch.Window window = new Stretch.Window();
    private final Set<Long> different = new HashSet<>();
    private final List<Integer> starts = new ArrayList<>();
    private final List<Integer> firstIncrements = new ArrayList<>();
    private OneEdit all = OneEdit.EMPTY;
    private long increments;

    /** Whether the longest of the starts has varied increments. */
    private boolean variedStart;

    @Override
    public void change(long line, Change change) {
      long hash = hash(change);
      window.add(hash);
      all = all.then(hash);
      if (change.op() == Change.Op.INCREMENT) {
        if (increments++ < 2 * SHORTEST) {
          firstIncrements.add(Long.hashCode(hash));
        }
        if (different.size() < SHORTEST) {
          different.add(hash);
        }
      }
      if (window.count() <= SHORTEST || Long.bitCount(window.count()) == 1) {
        starts.add(Long.hashCode(window.total()));
        variedStart = different.size() >= VARIED;
      }
    }

    @Nullable Long tellingBag() {
      return different.size() >= Math.min(SHORTEST, increments) ? all.sum() : null;
    }

    static Sums of(Spool input) throws IOException {
      var sums = new Sums();
      input.replay(sums);
      return sums;
    }
  }

  /** Takes a stretch from the start of each part. */
  private static final class Cutter implements Consumer<Long> {
    private final Stretch.Window window = new Stretch.Window();
    private final Set<Long> different = new HashSet<>();
    private final Set<Stretch> stretches = new LinkedHashSet<>();
    private final long partLength;
    private final int parts;
    private boolean open;
    private int turns;

    Cutter(long increments, int parts) {
      this.parts = parts;
      partLength = increments / parts;
    }

    @Override
    public void accept(Long hash) {
      long length = window.count() % partLength + 1;
      if (length == 1) {
        open = window.count() / partLength < parts;
        different.clear();
        turns = 0;
      }
      turns += length == 1 || window.last(1) != hash ? 1 : 0;
      window.add(hash);
      if (open) {
        different.add(hash);
        open =
            (turns < AMPLE || different.size() < VARIED)
                && length < Math.min(partLength, Stretch.LONGEST);
        if (!open && different.size() >= VARIED) {
          stretches.add(new Stretch((int) length, window.last((int) length)));
        }
      }
    }
  }

  static Sketch of(Spool input) throws IOException {
    Sums sums = Sums.of(input);
    int parts = (int) Math.min(sums.increments / SHORTEST, MAX_PARTS);
    List<Stretch> stretches = List.of();
    if (parts > 0) {
      var cutter = new Cutter(sums.increments, parts);
      increments(input, cutter);
      stretches = List.copyOf(cutter.stretches);
    }
    List<Integer> few = parts < 2 ? sums.firstIncrements : List.of();
    OneEdit oneEdit = sums.increments > 1 || input.count() > 2 ? sums.all : null;
    return new Sketch(
        input.count(), sums.tellingBag(), sums.starts, parts, stretches, few, oneEdit);
  }

  /** The lowest hashes of increments in a row, which are the same in any copy of those. */
  static List<Long> landmarks(Spool input, int most) throws IOException {
    var lowest = new TreeSet<Long>();
    var window = new Stretch.Window();
    increments(
        input,
        hash -> {
          window.add(hash);
          if (window.count() >= SHORTEST
              && lowest.add(window.last(SHORTEST))
              && lowest.size() > most) {
            lowest.pollLast();
          }
        });
    return List.copyOf(lowest);
  }

  /** Whether the input is the sketched one cut short, or repeats it. */
  boolean isLike(Spool input) throws IOException {
    Sums sums = Sums.of(input);
    boolean shortened =
        input.count() < count
            && (sums.variedStart || (input.count() <= SHORTEST && input.hasIncrements()))
            && starts.get(sums.starts.size() - 1).equals(sums.starts.getLast());
    return shortened || isRepeatedBy(input, sums);
  }

  /**
   * Whether the input has the same changes in any order, or but for one edit; the stretches of half
   * of the parts; or the few increments with one edit.
   */
  boolean isRepeatedBy(Spool input) throws IOException {
    return isRepeatedBy(input, Sums.of(input));
  }

  private boolean isRepeatedBy(Spool input, Sums sums) throws IOException {
    if ((bag != null && bag == sums.all.sum())
        || (oneEdit != null && oneEdit.leadsTo(input, sums.all))
        || (areFewTelling(input) && areFewAtStartOf(sums.firstIncrements))) {
      return true;
    }
    var missing = new ArrayList<>(stretches);
    var window = new Stretch.Window();
    increments(
        input,
        hash -> {
          window.add(hash);
          missing.removeIf(window::endsWith);
        });
    return parts > 0 && 2 * (stretches.size() - missing.size()) >= parts;
  }

  /** Whether they are varied, or but for one would make up half of the input. */
  private boolean areFewTelling(Spool input) {
    return Set.copyOf(few).size() >= VARIED_IF_FEW || 2L * (few.size() - 1) >= input.count();
  }

  /** Allows for one that was replaced, removed or put in. */
  private boolean areFewAtStartOf(List<Integer> others) {
    int same = 0;
    while (same < Math.min(few.size(), others.size()) && few.get(same).equals(others.get(same))) {
      same++;
    }
    return goOnAlike(same + 1, others, same + 1)
        || goOnAlike(same + 1, others, same)
        || goOnAlike(same, others, same + 1);
  }

  private boolean goOnAlike(int from, List<Integer> others, int theirFrom) {
    List<Integer> rest = few.stream().skip(from).toList();
    return rest.equals(others.stream().skip(theirFrom).limit(rest.size()).toList());
  }

  private static void increments(Spool input, Consumer<Long> hashes) throws IOException {
    input.replay((_, change) -> {
      if (change.op() == Change.Op.INCREMENT) {
        hashes.accept(hash(change));
      }
    });
  }

  static long hash(Change change) {
    var encoded = new Encoder();
    change.encode(encoded);
    return ChunkId.of(encoded.toBytes()).a();
  }

  void encode(Encoder out) {
    out.varint(count).optional(bag, (hash, to) -> to.i64(hash));
    out.list(starts, Sketch::encodeHash).varint(parts).list(stretches, Stretch::encode);
    out.list(few, Sketch::encodeHash).optional(oneEdit, OneEdit::encode);
  }

  private static void encodeHash(int hash, Encoder out) {
    out.varint(Integer.toUnsignedLong(hash));
  }

  static Sketch decode(Decoder in) {
    return new Sketch(
        in.varint(),
        in.optional(Decoder::i64),
        hashes(in),
        in.upTo(MAX_PARTS),
        in.list(Stretch::decode),
        hashes(in),
        in.optional(OneEdit::decode));
  }

  private static List<Integer> hashes(Decoder in) {
    return in.list(each -> (int) each.varint());
  }
}
