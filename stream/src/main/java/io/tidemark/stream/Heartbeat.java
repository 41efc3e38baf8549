package io.tidemark.stream;

import io.tidemark.core.EpochHistory;
import io.tidemark.core.Health;
import io.tidemark.core.MemoryUse;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.version.ChunkId;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link Report} that differs from an earlier one of its process only in its <i>readings</i>: the
 * numbers that move while nothing happens. With that earlier one, its <i>basis</i>, it gives the
 * whole report again. Its layout is fixed, so a report that has any other field is sent whole.
 */
public final class Heartbeat {
  private static final int BASIS = 0;
  private static final int SEQUENCE = 1;
  private static final int WALL = 2;
  private static final int POSITION = 3;
  private static final int STALENESS = 4;
  private static final int LOG_STALENESS = 5;
  private static final int VERIFIED = 6;
  private static final int HISTORY_INDEX = 7;
  private static final int HISTORY_POSITION = 8;
  private static final int USED = 9;
  private static final int CAP = 10;
  private static final int OTHERS = 11;
  private static final int OTHERS_CLAIM = 12;
  private static final int COUNT = 13;

  private final long process;
  private final long[] numbers = new long[COUNT];

  private Heartbeat(long process) {
    this.process = process;
  }

  /** The readings of a report, for the basis of this process and sequence. */
  public Heartbeat(long process, long basis, Report report) {
    this(process);
    Health health = report.health();
    numbers[BASIS] = basis;
    numbers[SEQUENCE] = report.sequence();
    numbers[WALL] = report.wallMillis();
    numbers[POSITION] = health.position();
    numbers[STALENESS] = health.stalenessMillis();
    numbers[LOG_STALENESS] = health.logStalenessMillis();
    numbers[VERIFIED] = health.verifiedPosition();
    numbers[HISTORY_INDEX] = health.history().index();
    numbers[HISTORY_POSITION] = health.history().position();
    MemoryUse memory = health.memory();
    if (memory != null) {
      numbers[USED] = memory.usedBytes();
      numbers[CAP] = memory.capBytes();
      numbers[OTHERS] = memory.othersBytes();
      numbers[OTHERS_CLAIM] = memory.othersClaimBytes();
    }
  }

  /** A number for the process that made a report. No node can choose to have another's. */
  public static long processOf(Report report) {
    var name = new Encoder().constant(report.node().role()).string(report.node().name());
    return ChunkId.of(name.i64(report.incarnation()).toBytes()).a();
  }

  public long process() {
    return process;
  }

  /** The sequence of its basis. */
  public long basis() {
    return numbers[BASIS];
  }

  public long sequence() {
    return numbers[SEQUENCE];
  }

  public long position() {
    return numbers[POSITION];
  }

  public long logStalenessMillis() {
    return numbers[LOG_STALENESS];
  }

  /** Takes the readings of a later one, which spares the collector a fleet's worth a second. */
  public void become(Heartbeat later) {
    System.arraycopy(later.numbers, 0, numbers, 0, COUNT);
  }

  /** The basis, or any report that was made from it, with these readings. */
  public Report completing(Report basis) {
    Health was = basis.health();
    EpochHistory past = was.history();
    var health =
        new Health(
            was.state(),
            was.logId(),
            was.version(),
            numbers[POSITION],
            numbers[STALENESS],
            numbers[VERIFIED],
            was.outdated(),
            was.downloaded(),
            was.rejected(),
            was.activity(),
            was.loadingAt(),
            numbers[LOG_STALENESS],
            was.leftBehind(),
            was.problems(),
            new EpochHistory(
                past.epochs(), past.truncated(), numbers[HISTORY_INDEX], numbers[HISTORY_POSITION]),
            was.rejectedCommit(),
            was.memory() == null
                ? null
                : new MemoryUse(
                    numbers[USED], numbers[CAP], numbers[OTHERS], numbers[OTHERS_CLAIM]),
            was.drainRequest(),
            was.lastErasure());
    return new Report(
        basis.node(),
        basis.place(),
        basis.incarnation(),
        numbers[SEQUENCE],
        basis.nodeInfo(),
        health,
        basis.upstream(),
        basis.children(),
        basis.leaving(),
        numbers[WALL],
        basis.unknown());
  }

  /** Each number is written as its difference from that of the heartbeat before. */
  public static void encode(List<Heartbeat> beats, Encoder out) {
    var before = new Heartbeat(0);
    for (Heartbeat beat : beats) {
      out.i64(beat.process);
      for (int i = 0; i < COUNT; i++) {
        out.signed(beat.numbers[i] - before.numbers[i]);
      }
      before = beat;
    }
  }

  /** Takes all that the decoder has left. */
  public static List<Heartbeat> decode(Decoder in) {
    var beats = new ArrayList<Heartbeat>();
    for (var before = new Heartbeat(0); in.hasMore(); before = beats.getLast()) {
      var beat = new Heartbeat(in.i64());
      for (int i = 0; i < COUNT; i++) {
        beat.numbers[i] = before.numbers[i] + in.signed();
      }
      beats.add(beat);
    }
    return beats;
  }
}
