package io.tidemark.consensus.raft;

import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What all of a member's roles share. */
final class Self {
  static final int NOBODY = -1;

  final Settings settings;
  final Sizes sizes;
  final int rank;
  final int size;
  final int majority;
  final int[] peers;
  final Time time;
  final RandomGenerator random;
  final Storage storage;
  final Log log;

  /** Tells this process from all others. */
  final long life;

  private final Output out;
  private final long[] incarnations;
  private long round;
  private long commit;
  private boolean joined;

  Self(Settings settings, Stored stored, long clock, RandomGenerator random, Output out) {
    this.settings = settings;
    this.sizes = settings.sizes();
    this.rank = settings.rank();
    this.size = settings.members().size();
    this.majority = size / 2 + 1;
    this.peers = IntStream.range(0, size).filter(member -> member != settings.rank()).toArray();
    this.time = new Time(clock);
    this.random = random;
    this.storage = new Storage(stored, sizes, time, out);
    this.log = storage.log;
    this.life = random.nextLong();
    this.out = out;
    this.incarnations = new long[size];
    this.incarnations[rank] = random.nextLong();
    this.round = random.nextLong() >>> 2;
    this.commit = stored.snapshot().last().index();
  }

  String name(int member) {
    return settings.members().get(member);
  }

  @Nullable UUID logId() {
    return storage.ballot().logId();
  }

  long cluster() {
    UUID id = logId();
    return id == null ? 0 : id.getMostSignificantBits() ^ id.getLeastSignificantBits();
  }

  long term() {
    return storage.ballot().term();
  }

  void promise(long term, @Nullable String vote) {
    storage.ballot(new Ballot(logId(), term, vote));
  }

  long commit() {
    return commit;
  }

  /** The log is that of a leader through this index, and committed. */
  void commit(long index) {
    joined = joined || index >= Math.max(0, storage.committed().index());
    if (joined) {
      commit = Math.max(commit, index);
      storage.onCommit(commit);
    }
  }

  /**
   * Whether a leader has shown that what the disk held as committed is of its history. Until then
   * the machine is given nothing.
   */
  boolean hasJoined() {
    return joined;
  }

  Outline outline() {
    return new Outline(log.last(), storage.committed(), log.anchor());
  }

  /**
   * Adds entries after one that the log has, in place of any that differ. Returns the last index.
   */
  long take(EntryId previous, List<LogEntry> entries) {
    long index = previous.index();
    for (LogEntry entry : entries) {
      index++;
      if (index <= log.lastIndex() && !log.has(entry.idAt(index))) {
        requireUncommitted(index);
        storage.dropAfter(index - 1);
      }
      if (index > log.lastIndex()) {
        log.append(entry);
      }
    }
    return index;
  }

  void requireUncommitted(long index) {
    if (index <= storage.committed().index()) {
      throw new ForkException(storage.committed());
    }
  }

  /** Whether so much is committed but in no snapshot that the member takes no more. */
  boolean isCrowded() {
    return log.bytes(storage.snapshot().last().index(), commit) > sizes.backlogBytes();
  }

  /**
   * Votes and acknowledgements count together only if they echo the same round, and a round ends
   * whenever any member's incarnation is seen to change. So a promise that a member made before it
   * lost its disk is never counted with one that another made after answering its safe start.
   */
  long round() {
    return round;
  }

  /** Says whether that began a round. */
  boolean sawIncarnation(int member, long incarnation) {
    if (incarnations[member] == incarnation) {
      return false;
    }
    incarnations[member] = incarnation;
    round++;
    return true;
  }

  void send(int to, Message message) {
    out.send(to, new Envelope(cluster(), incarnations[rank], message));
  }

  String obstacle(int peer) {
    return out.obstacle(peer);
  }

  void note(Event event) {
    out.note(event);
  }
}
