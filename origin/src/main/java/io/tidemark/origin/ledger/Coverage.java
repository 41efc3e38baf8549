package io.tidemark.origin.ledger;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Holders;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Who accounts for one source's offsets: the log, a build, or a replay. A stamp says only how far a
 * job has read, so these are what keeps a record from counting twice or not at all.
 */
final class Coverage {
  private static final int MAX_HOLES = 64;

  /** The highest offset that the log passed unread, so that only a build can bring its record. */
  private long floor = -1;

  /** The version since which builds were forced in below the floor, and so lack those too; or 0. */
  private long waivedBy;

  private Holders holders = Holders.ALL;
  private long built = -1;
  private @Nullable Span replayed;

  /** The replays that builds have passed, and the latest version to do so, for a rollback. */
  private @Nullable Span passed;

  private long passedBy;

  /** Whether the followed cluster has replays that none of its builds has passed. */
  private boolean replayedThere;

  /** A position in the batch of the latest replay. */
  private long replayedAt;

  /** While this cluster follows another: from the first to the last offset that was read here. */
  private @Nullable Span readHere;

  /** The latest stretches that a copy passed with no change, and nothing here read. */
  private final List<Span> holes = new ArrayList<>();

  void passedUnread(long offset) {
    if (offset > floor) {
      floor = offset;
      waivedBy = 0;
    }
  }

  void rewound(long offset) {
    floor = Math.min(floor, offset);
    holes.removeIf(hole -> hole.through() > offset);
    if (readHere != null && readHere.through() > offset) {
      readHere = readHere.from() > offset ? null : new Span(readHere.from(), offset);
    }
  }

  void startedBy(long version) {
    holders = Holders.from(version);
  }

  void heldBy(long version) {
    holders = holders.with(version);
  }

  void heldByAll() {
    holders = Holders.ALL;
  }

  /** Whether the newest version lacks the records that the source was started past. */
  boolean lacksStart() {
    return holders.lacking() && floor() >= 0;
  }

  /** Whether this build's table has the records that the source was started past. */
  boolean startIsIn(long build) {
    return holders.include(build) && (waivedBy == 0 || waivedBy > build);
  }

  /** The offset that a stamp must reach, or -1. */
  long floor() {
    return waivedBy > 0 ? -1 : floor;
  }

  /**
   * Goes back to the table of a build, which has again what later ones were forced to drop.
   *
   * @param version the one that has that table now
   * @return whether it lacks the records that the source was started past, as the log does
   */
  boolean restore(long build, long version) {
    waivedBy = waivedBy > build ? 0 : waivedBy;
    replayed = replayedFor(() -> build);
    holders = holders.restored(build, version);
    return lacksStart();
  }

  /** Versions count anew in a log that took this version of a former one; 0 if that is unknown. */
  void renumber(long formerVersion) {
    boolean held = formerVersion > 0 ? holders.include(formerVersion) : !holders.lacking();
    if (!holders.equals(Holders.UNTOLD)) {
      holders = held ? Holders.ALL : Holders.from(SourcePast.LACKING);
    }
  }

  long built() {
    return built;
  }

  void stamped(long offset) {
    built = Math.max(built, offset);
  }

  /** Takes over what the followed cluster says, for a source that stands at this offset here. */
  void follow(SourcePast there, long offset) {
    passedUnread(Math.min(there.floor(), offset));
    Span pending = there.replayed();
    replayedThere = pending != null;
    replayed = pending == null ? replayed : pending.joined(replayed);
  }

  /**
   * Notes a build that holds the source through this offset, and so owns all up to it.
   *
   * @param partial whether it leaves most rows as they are, and so waives nothing for later builds
   */
  void build(long offset, long version, boolean partial) {
    if ((built < floor || holders.equals(Holders.UNTOLD)) && offset >= floor) {
      startedBy(version); // No table before it is known to have what the log passed unread.
    }
    if (!partial || offset >= floor) {
      reach(offset, version);
    }
    stamped(offset);
    if (!partial) {
      passReplays(offset, version);
    }
  }

  /**
   * Notes a followed table, whose job may have read as far as this offset.
   *
   * @param holds whether it counts as holding what the source was started past
   * @param told whether its cluster says which replays its builds have passed
   */
  void followedBuild(long offset, long version, boolean holds, boolean told) {
    if (holds) {
      reach(offset, version);
    }
    if (built < floor && holders.equals(Holders.ALL)) {
      holders = Holders.UNTOLD; // From here on, the stamp is only an upper bound.
    }
    stamped(offset);
    if (told && !replayedThere) {
      passReplays(offset, version);
    }
  }

  private void reach(long offset, long version) {
    if (offset >= floor) {
      waivedBy = 0;
      heldBy(version);
    } else if (waivedBy == 0) {
      waivedBy = version;
    }
  }

  private void passReplays(long offset, long version) {
    Span pending = replayed;
    if (pending != null && pending.from() <= offset) {
      passed = pending.joined(passed);
      passedBy = version;
      replayed = pending.through() <= offset ? null : new Span(offset + 1, pending.through());
    }
  }

  void replay(Span offsets, long head) {
    replayed = offsets.joined(replayed);
    replayedAt = head;
  }

  /** The replayed records, if a build with this offset claims any of them. */
  @Nullable Span replayedWithin(long offset) {
    return replayed != null && replayed.from() <= offset ? replayed : null;
  }

  long replayedAt() {
    return replayedAt;
  }

  void readHere(Span offsets) {
    readHere = offsets.joined(readHere);
  }

  void copyPassed(long from, long through) {
    if (from <= through) {
      holes.add(new Span(from, through));
      if (holes.size() > MAX_HOLES) {
        holes.removeFirst();
      }
    }
  }

  /** Errs towards yes. */
  boolean wasReadHere(long offset) {
    return readHere != null && readHere.contains(offset) && !isHole(offset);
  }

  /** Whether a feed here has come as far as this offset. */
  boolean mayHaveReadFrom(long offset) {
    return readHere != null && readHere.through() >= offset;
  }

  /** Whether this log is known to have passed the offset with no change, in a copy or its seed. */
  boolean isHole(long offset) {
    return holes.stream().anyMatch(hole -> hole.contains(offset));
  }

  boolean anyPassed() {
    return passed != null;
  }

  /** The replays that a build's table has not passed, though a later one may have. */
  private @Nullable Span replayedFor(LongSupplier build) {
    return passed != null && passedBy > build.getAsLong() ? passed.joined(replayed) : replayed;
  }

  /** With the replays that this build has not passed. */
  SourcePast past(Timeline timeline, LongSupplier build) {
    return past(timeline, floor(), build);
  }

  private SourcePast past(Timeline timeline, long unread, LongSupplier build) {
    return new SourcePast(
        timeline.generation(),
        timeline.reused(),
        unread,
        holders,
        built,
        replayedFor(build),
        timeline.elections());
  }

  /** The same, and with a floor that only later builds were forced below. */
  SourcePast pastForBackup(Timeline timeline, long build) {
    return past(timeline, waivedBy > build ? floor : floor(), () -> build);
  }

  static Coverage of(SourcePast past) {
    var coverage = new Coverage();
    coverage.floor = past.floor();
    coverage.holders = past.holders();
    coverage.built = past.built();
    coverage.replayed = past.replayed();
    return coverage;
  }

  void write(FieldWriter out) {
    out.uint(1, floor, -1).uint(2, waivedBy).message(3, holders, Holders::write).uint(4, built, -1);
    out.message(5, replayed, Span::write).uint(6, replayedAt);
    out.message(7, passed, Span::write).uint(8, passedBy).bool(9, replayedThere);
    out.message(10, readHere, Span::write).messages(11, holes, Span::write);
  }

  static Coverage read(FieldReader in) {
    var coverage = new Coverage();
    coverage.floor = in.uint(1, -1);
    coverage.waivedBy = in.uint(2);
    coverage.holders = in.message(3, Holders::read);
    coverage.built = in.uint(4, -1);
    coverage.replayed = in.optionalMessage(5, Span::read);
    coverage.replayedAt = in.uint(6);
    coverage.passed = in.optionalMessage(7, Span::read);
    coverage.passedBy = in.uint(8);
    coverage.replayedThere = in.bool(9);
    coverage.readHere = in.optionalMessage(10, Span::read);
    coverage.holes.addAll(in.messages(11, Span::read));
    return coverage;
  }

  /** As releases up to 0.3.0 stored it. */
  static Coverage decode(Decoder in) {
    var coverage = new Coverage();
    coverage.floor = in.varint() - 1;
    coverage.waivedBy = in.varint();
    coverage.holders = Holders.decode(in);
    coverage.built = in.varint() - 1;
    coverage.replayed = in.optional(Span::decode);
    coverage.replayedAt = in.varint();
    coverage.passed = in.optional(Span::decode);
    coverage.passedBy = in.varint();
    coverage.replayedThere = in.bool();
    coverage.readHere = in.optional(Span::decode);
    coverage.holes.addAll(in.list(Span::decode));
    return coverage;
  }
}
