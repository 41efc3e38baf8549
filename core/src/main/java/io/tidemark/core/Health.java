package io.tidemark.core;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a relay or subscriber stands, in its own view. Numbers that are not known are {@link #NONE}.
 *
 * @param logId the log that its version and position belong to; null before the first load
 * @param stalenessMillis an upper bound at the moment this was made, as reads state it: it covers
 *     the log, the continuous feeds, and time left on an old version
 * @param verifiedPosition the last position whose digest matched the origins'
 * @param outdated whether its wave has passed and it still serves an older version
 * @param downloaded the newest version whose chunks it holds
 * @param rejected the newest version that it vetoed or whose snapshot did not match its digest
 * @param activity in words, what it is busy with or waits for; otherwise empty
 * @param loadingAt the position of the snapshot or delta that it is loading, which the origins keep
 * @param logStalenessMillis the part of the staleness that comes after the log, by which the state
 *     goes
 * @param leftBehind whether it is outdated and its refresh has failed, or the rollout has ended
 * @param problems whatever is wrong with it, the gravest first
 * @param history the point of its latest change or version; with some earlier epochs while the
 *     origins offer another history
 * @param rejectedCommit that of the rejected version, which tells it from others of its number
 * @param memory null for a node that holds no rows
 * @param drainRequest a random number by which a host asks for a permit to drain. It states that
 *     until it is ready again, or needs none after all. Otherwise 0
 * @param lastErasure see {@link io.tidemark.core.source.Cursors#lastErasure}. Hosts of release
 *     0.5.0 do not say
 */
public record Health(
    State state,
    @Nullable UUID logId,
    long version,
    long position,
    long stalenessMillis,
    long verifiedPosition,
    boolean outdated,
    long downloaded,
    long rejected,
    String activity,
    long loadingAt,
    long logStalenessMillis,
    boolean leftBehind,
    List<Problem> problems,
    EpochHistory history,
    Point rejectedCommit,
    @Nullable MemoryUse memory,
    long drainRequest,
    long lastErasure) {
  public static final long NONE = -1;

  /** In the reason of a subscriber that waits for a first version. */
  public static final String UNPUBLISHED = "no table has been published yet";

  public Health {
    problems = List.copyOf(problems);
  }

  /** Of a node with no problem, whose staleness is that of the log alone, as a relay's is. */
  public Health(
      State state,
      @Nullable UUID logId,
      long version,
      long position,
      long stalenessMillis,
      long verifiedPosition,
      boolean outdated,
      long downloaded,
      long rejected,
      String activity,
      long loadingAt) {
    this(
        state,
        logId,
        version,
        position,
        stalenessMillis,
        verifiedPosition,
        outdated,
        downloaded,
        rejected,
        activity,
        loadingAt,
        stalenessMillis,
        false,
        List.of(),
        EpochHistory.NONE,
        Point.NONE,
        null,
        0,
        NONE);
  }

  /** The one-word verdict. */
  public enum State {
    LOADING,
    LIVE,
    BEHIND,
    CUT_OFF,
    DIVERGED;

    /** The state as commands and JSON spell it. */
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Its problems and then its activity, in words; empty if it is simply live. */
  public String reason() {
    return Stream.concat(problems.stream().map(Problem::text), Stream.of(activity))
        .filter(words -> !words.isEmpty())
        .collect(Collectors.joining("; "));
  }

  /** Whether it has rejected this very version, and not a lost one that had its number. */
  public boolean rejects(VersionId published) {
    return rejected == published.number()
        && (rejectedCommit.equals(Point.NONE) || rejectedCommit.equals(published.commit()));
  }

  public boolean has(Problem.Kind kind) {
    return problems.stream().anyMatch(problem -> problem.kind() == kind);
  }

  /** The same, with these problems too. */
  public Health with(List<Problem> more) {
    return more.isEmpty()
        ? this
        : saying(activity, Stream.concat(problems.stream(), more.stream()).toList());
  }

  /** The same, with advice that names its table. */
  public Health of(TableName table) {
    return table.isDefault() || problems.isEmpty()
        ? this
        : saying(
            activity,
            problems.stream()
                .map(each -> new Problem(each.kind(), table.inAdvice(each.text())))
                .toList());
  }

  /** The same, with this failure in the place of its activity and problems. */
  public Health failed(String why) {
    return saying("", Problem.Kind.FAILURE.of(why));
  }

  /** The same table in this state, with what its successor has fetched, refused and is loading. */
  public Health succeededBy(Health next, State now) {
    return new Health(
        now,
        logId,
        version,
        position,
        stalenessMillis,
        verifiedPosition,
        outdated,
        next.downloaded,
        next.rejected,
        activity,
        next.loadingAt,
        logStalenessMillis,
        leftBehind,
        problems,
        history,
        next.rejectedCommit,
        memory,
        next.drainRequest,
        lastErasure);
  }

  /** The same, as if it had rejected no version. */
  public Health withoutRejection() {
    return succeededBy(
        new Health(
            state, logId, version, position, NONE, NONE, false, downloaded, NONE, "", loadingAt),
        state);
  }

  /** The same with the earlier one's epochs, if that listed more of them on the way to one head. */
  public Health recalling(Health earlier) {
    boolean longer =
        earlier.history.epochs().size() > history.epochs().size()
            && earlier.history.head().equals(history.head())
            && earlier.history.position() == history.position();
    return longer ? saying(activity, problems, earlier.history) : this;
  }

  private Health saying(String doing, List<Problem> all) {
    return saying(doing, all, history);
  }

  private Health saying(String doing, List<Problem> all, EpochHistory past) {
    return new Health(
        state,
        logId,
        version,
        position,
        stalenessMillis,
        verifiedPosition,
        outdated,
        downloaded,
        rejected,
        doing,
        loadingAt,
        logStalenessMillis,
        leftBehind,
        all,
        past,
        rejectedCommit,
        memory,
        drainRequest,
        lastErasure);
  }

  /** The same after it has waited somewhere, so that its staleness stays an upper bound. */
  public Health aged(long millis) {
    return new Health(
        state,
        logId,
        version,
        position,
        stalenessMillis == NONE ? NONE : stalenessMillis + millis,
        verifiedPosition,
        outdated,
        downloaded,
        rejected,
        activity,
        loadingAt,
        logStalenessMillis == NONE ? NONE : logStalenessMillis + millis,
        leftBehind,
        problems,
        history,
        rejectedCommit,
        memory,
        drainRequest,
        lastErasure);
  }

  public void write(FieldWriter out) {
    out.constant(1, state).uuid(2, logId).uint(3, version, NONE).uint(4, position, NONE);
    out.uint(5, stalenessMillis, NONE).uint(6, verifiedPosition, NONE).bool(7, outdated);
    out.uint(8, downloaded, NONE).uint(9, rejected, NONE).string(10, activity);
    out.uint(11, loadingAt, NONE).uint(12, logStalenessMillis, NONE).bool(13, leftBehind);
    out.messages(14, problems, Problem::write).message(16, history::write);
    if (!rejectedCommit.equals(Point.NONE)) {
      out.message(17, rejectedCommit::write);
    }
    out.message(18, memory, MemoryUse::write).fixed(20, drainRequest).uint(21, lastErasure, NONE);
  }

  public static Health read(FieldReader in) {
    return new Health(
        in.constant(1, State.values(), State.CUT_OFF),
        in.optionalUuid(2),
        in.uint(3, NONE),
        in.uint(4, NONE),
        in.uint(5, NONE),
        in.uint(6, NONE),
        in.bool(7),
        in.uint(8, NONE),
        in.uint(9, NONE),
        in.string(10),
        in.uint(11, NONE),
        in.uint(12, NONE),
        in.bool(13),
        in.messages(14, Problem::read),
        in.message(16, EpochHistory::read),
        Objects.requireNonNullElse(in.optionalMessage(17, Point::read), Point.NONE),
        in.optionalMessage(18, MemoryUse::read),
        in.fixed(20),
        in.uint(21, NONE));
  }
}
