package io.tidemark.publish.content;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.api.publish.TagReport;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.row.Deadlines;
import io.tidemark.formats.BytesJson;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tallies pairs of rows, a family of tags at a time. For one thread. */
public final class Tallier {
  /** One side of a pair, which passes over expired tags. */
  private final class Side {
    TagCursor tag = Tags.EMPTY.cursor();
    boolean more;

    /** Of the family that is being read. */
    int count;

    boolean anyDeadline;

    void start(@Nullable TagCursor tags) {
      tag = tags == null ? Tags.EMPTY.cursor() : tags;
      skip();
    }

    void take() {
      count++;
      anyDeadline |= tag.deadline() != Deadlines.NEVER;
      skip();
    }

    private void skip() {
      do {
        more = tag.next();
      } while (more && tag.deadline() <= time);
    }

    /** Whether it stands at the family whose first name is given. */
    boolean isIn(byte[] first, int prefix) {
      if (!more || prefix < 0) {
        return more && tag.compareName(first, 0, first.length) == 0;
      }
      int from = tag.nameOffset();
      return Family.prefixLength(tag.array(), from, tag.nameLength()) == prefix
          && Arrays.equals(tag.array(), from, from + prefix, first, 0, prefix);
    }

    long valueHash() {
      return Shards.hash(tag.array(), tag.valueOffset(), tag.valueLength());
    }
  }

  /** The tags of one family that a row has lost, with none gained. */
  private record Loss(List<Counts> counts, int tags) {}

  private final long time;
  private final double weight;
  private final boolean samples;
  private final Map<String, Family> families = new HashMap<>();
  private final Side old = new Side();
  private final Side next = new Side();
  private final List<Loss> losses = new ArrayList<>();
  private byte[] key = {};

  /** How many tags the row has gained in its largest new family. */
  private int newcomers;

  /**
   * @param time the Unix second by which tags have expired
   * @param weight how many rows each pair stands for
   */
  public Tallier(long time, double weight, boolean samples) {
    this.time = time;
    this.weight = weight;
    this.samples = samples;
  }

  /** Either is null where there is no row. */
  public void add(byte[] rowKey, @Nullable TagCursor before, @Nullable TagCursor after) {
    key = rowKey;
    old.start(before);
    next.start(after);
    losses.clear();
    newcomers = 0;
    while (old.more || next.more) {
      addFamily(
          (!next.more || (old.more && old.tag.compareName(next.tag) <= 0) ? old : next).tag.name());
    }
    for (Loss loss : losses) {
      boolean renamed = loss.tags > 1 && 2 * newcomers >= Math.max(loss.tags, 4);
      if (after != null && !renamed) {
        loss.counts.forEach(counts -> counts.vanished += weight);
      }
    }
  }

  private void addFamily(byte[] first) {
    int prefix = Family.prefixLength(first, 0, first.length);
    old.count = next.count = 0;
    old.anyDeadline = next.anyDeadline = false;
    var run = new Run(first);
    while (true) {
      boolean had = old.isIn(first, prefix);
      boolean has = next.isIn(first, prefix);
      if (!had && !has) {
        break;
      }
      int order = had && has ? old.tag.compareName(next.tag) : had ? -1 : 1;
      run.add(order <= 0, order >= 0);
      if (order <= 0) {
        old.take();
      }
      if (order >= 0) {
        next.take();
      }
    }
    run.finish();
  }

  /** One family in one pair of rows. */
  private final class Run {
    private final byte[] first;
    private final List<Counts> lost = new ArrayList<>(0);
    private final List<Long> replaced = new ArrayList<>(0);
    private @Nullable Family family;
    private boolean gains;
    private boolean changes;
    private long value;
    private boolean oneValue = true;

    Run(byte[] first) {
      this.first = first;
    }

    void add(boolean had, boolean has) {
      if (has && oneValue) {
        oneValue = next.count == 0 || value == next.valueHash();
        value = next.valueHash();
      }
      if (had && has && old.tag.sameValue(next.tag)) {
        return;
      }
      if (family == null) {
        family =
            families.computeIfAbsent(
                Family.labelOf(first, 0, first.length),
                _ -> new Family(new Counts(), new HashMap<>(), false));
      }
      TagCursor tag = (has ? next : old).tag;
      Counts own =
          family
              .names()
              .computeIfAbsent(
                  new String(tag.array(), tag.nameOffset(), tag.nameLength(), ISO_8859_1),
                  _ -> new Counts());
      if (had && oneValue) {
        replaced.add(old.valueHash());
      }
      if (had && has) {
        changes = true;
        change(own);
      } else if (had) {
        own.lost += weight;
        lost.add(own);
      } else {
        gains = true;
        own.gained += weight;
      }
      if (samples) {
        sample(own, had, has);
        sample(family.all(), had, has);
      }
    }

    private void change(Counts own) {
      own.changed += weight;
      if (old.tag.deadline() != Deadlines.NEVER && next.tag.deadline() == Deadlines.NEVER) {
        own.undated += weight;
      }
      if (old.valueHash() != next.valueHash()) {
        own.noteOld(old.valueHash());
        own.noteNew(next.valueHash(), weight);
      }
    }

    void finish() {
      if (family == null) {
        return;
      }
      Counts all = family.all();
      all.gained += gains ? weight : 0;
      all.lost += lost.isEmpty() ? 0 : weight;
      all.changed += changes ? weight : 0;
      all.undated += (gains || changes) && old.anyDeadline && !next.anyDeadline ? weight : 0;
      replaced.removeIf(hash -> hash == value);
      if ((gains || changes) && oneValue && !replaced.isEmpty()) {
        replaced.forEach(all::noteOld);
        all.noteNew(value, weight);
      }
      if (old.count == 0) {
        newcomers = Math.max(newcomers, next.count);
      } else if (!gains && !lost.isEmpty()) {
        int tags = lost.size();
        if (next.count == 0) {
          lost.add(all);
        }
        losses.add(new Loss(lost, tags));
      }
    }
  }

  private void sample(Counts counts, boolean had, boolean has) {
    if (counts.lacksSample(had, has)) {
      counts.samples.add(
          new TagReport.Sample(
              BytesJson.quote(key),
              BytesJson.quote((has ? next : old).tag.name()),
              had ? show(old.tag) : null,
              has ? show(next.tag) : null));
    }
  }

  private static String show(TagCursor tag) {
    return BytesJson.quote(tag.value())
        + (tag.deadline() == Deadlines.NEVER
            ? ""
            : " until " + Instant.ofEpochSecond(tag.deadline()));
  }

  Map<String, Family> families() {
    return families;
  }

  public TagTally finish() {
    families.replaceAll((_, family) -> family.trimmed());
    return new TagTally(families, weight != 1);
  }
}
