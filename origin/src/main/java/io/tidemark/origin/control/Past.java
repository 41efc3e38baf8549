package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The stored chains by which the table can be read as it was, oldest first. The last is the live
 * version's own. Fresh snapshots come often, so only one of each half day stays, and the versions
 * in between are kept as its deltas.
 */
public record Past(List<Era> eras, DoubtedTimes doubts) {
  public static final Past NONE = new Past(List.of(), DoubtedTimes.NONE);

  /** How far back it reaches, unless the log's retention is shorter. */
  public static final Duration LENGTH = Duration.ofHours(24);

  private static final int MOST_ERAS = 400;

  /** With many rewrites a day, its chunks may take so many times the live version's. */
  private static final int MOST_TABLES = 6;

  private static final long ALWAYS_BYTES = 1 << 30;

  private static final long SLIP_MILLIS = 100;

  /**
   * A stretch in which one version was live. It ends where the next begins.
   *
   * @param position the head when it began, which its chain has not passed
   * @param unixMillis when that was
   * @param sinceMillis the same by the ledger's time, which decides what is kept
   * @param snapshotMillis when the snapshot of its chain was first used here
   */
  public record Era(
      long version,
      long position,
      long unixMillis,
      long sinceMillis,
      long snapshotMillis,
      VersionChain chain) {
    /** What makes a Unix time of the ledger's, which leaves out a lone origin's downtime. */
    public long downMillis() {
      return unixMillis - sinceMillis;
    }

    private boolean continues(Era before) {
      return version == before.version
          && Math.abs(downMillis() - before.downMillis()) < SLIP_MILLIS;
    }

    /** The same on the snapshot of the era before, if it has that version or one delta more. */
    private Era onTopOf(Era before) {
      Transfer link = chain.last();
      if (version == before.version) {
        return on(before.chain, before.snapshotMillis);
      }
      return link.base() == before.version && before.chain.canTake(link)
          ? on(before.chain.plus(link), before.snapshotMillis)
          : this;
    }

    private Era on(VersionChain other, long otherMillis) {
      return new Era(version, position, unixMillis, sinceMillis, otherMillis, other);
    }

    private void write(FieldWriter out) {
      out.uint(1, version)
          .uint(2, position)
          .uint(3, unixMillis)
          .uint(4, sinceMillis)
          .uint(5, snapshotMillis);
      VersionChain.write(chain, out, 6, 7);
    }

    private static Era read(FieldReader in) {
      return new Era(
          in.uint(1),
          in.uint(2),
          in.uint(3),
          in.uint(4),
          in.uint(5),
          Objects.requireNonNull(VersionChain.read(in, 6, 7)));
    }
  }

  /** Begins an era, unless the last has this version, chain and downtime. */
  public Past with(long version, VersionChain chain, long head, long unixMillis, long nowMillis) {
    Era last = eras.isEmpty() ? null : eras.getLast();

    boolean sameSnapshot = last != null && last.chain.snapshot().equals(chain.snapshot());
    var next =
        new Era(
            version,
            head,
            unixMillis,
            nowMillis,
            last != null && sameSnapshot ? last.snapshotMillis : nowMillis,
            chain);
    return last != null && next.continues(last) && last.chain.equals(chain)
        ? this
        : new Past(Stream.concat(eras.stream(), Stream.of(next)).toList(), doubts);
  }

  /** From here on, the log's time may lack an outage. */
  public Past doubted(long head, long unixMillis) {
    return new Past(eras, doubts.begun(head, unixMillis));
  }

  /** The doubt has ended. */
  public Past sure(long head, long unixMillis) {
    long changedMillis = 0;
    for (int i = 0; i < eras.size(); i++) {
      if (i == 0 || eras.get(i).version != eras.get(i - 1).version) {
        changedMillis = eras.get(i).unixMillis;
      }
    }
    return new Past(eras, doubts.ended(head, unixMillis, changedMillis));
  }

  /** Without what is too old or too large, or holds a row that is due to leave the disks. */
  public Past trimmed(long nowMillis, Duration retention, Erasures erasures) {
    long length = Math.min(LENGTH.toMillis(), retention.toMillis());
    long overdue = nowMillis - retention.plus(new ErasureTimes(retention).snapshot()).toMillis();
    List<Era> kept = thinned(length / 2);
    int first = Math.max(0, kept.size() - 1);
    var counted = new HashSet<Transfer>();
    long room =
        kept.isEmpty() ? 0 : Math.max(ALWAYS_BYTES, MOST_TABLES * kept.getLast().chain.bytes());
    while (first > 0
        && kept.size() - first < MOST_ERAS
        && kept.get(first).sinceMillis > nowMillis - length) {
      VersionChain chain = kept.get(first - 1).chain;
      room -= chain.links().stream().filter(counted::add).mapToLong(Transfer::bytes).sum();
      if (room < 0
          || erasures.firstAfter(chain.snapshot().position()).orElse(nowMillis) < overdue) {
        break;
      }
      first--;
    }
    List<Era> left = kept.subList(first, kept.size());
    return left.equals(eras)
        ? this
        : new Past(List.copyOf(left), doubts.since(left.getFirst().unixMillis));
  }

  private List<Era> thinned(long apartMillis) {
    var kept = new ArrayList<Era>();
    for (int i = 0; i < eras.size(); i++) {
      Era era = eras.get(i);
      if (kept.isEmpty()
          || i == eras.size() - 1
          || era.snapshotMillis - kept.getLast().snapshotMillis >= apartMillis) {
        kept.add(era);
      } else if (!era.continues(kept.getLast())) {
        kept.add(era.onTopOf(kept.getLast()));
      }
    }
    return kept;
  }

  /** The position after which it needs the log. */
  long logAfter() {
    return eras.stream()
        .mapToLong(era -> era.chain.snapshot().position())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public Stream<ChunkId> manifests() {
    return eras.stream().flatMap(era -> era.chain.manifests().stream()).distinct();
  }

  /** Without the eras up to the last that needs this manifest. The live version's stays. */
  Past without(ChunkId manifest) {
    int first = Math.max(0, eras.size() - 1);
    while (first > 0 && !eras.get(first - 1).chain.manifests().contains(manifest)) {
      first--;
    }
    return new Past(List.copyOf(eras.subList(first, eras.size())), doubts);
  }

  void write(FieldWriter out, int field, int doubtsField) {
    out.messages(field, eras, Era::write);
    doubts.write(out, doubtsField);
  }

  static Past read(FieldReader in, int field, int doubtsField) {
    return new Past(in.messages(field, Era::read), DoubtedTimes.read(in, doubtsField));
  }
}
