package io.tidemark.consensus.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What all of a member's roles share. */
final class Self {

  final Settings settings;
  final Sizes sizes;
  final String name;
  final Contacts contacts;
  final Time time;
  final RandomGenerator random;
  final Storage storage;
  final RaftLog log;

  /** Tells this process from all others. */
  final long life;

  private final Output out;
  private final Map<String, Long> incarnations = new HashMap<>();
  private long round;
  private long commit;
  private boolean joined;
  private long heardVersion;

  Self(Settings settings, Stored stored, long clock, RandomGenerator random, Output out) {
    this.settings = settings;
    this.sizes = settings.sizes();
    this.name = settings.self();
    this.time = new Time(clock);
    this.random = random;
    this.storage = new Storage(stored, settings, time, out);
    this.log = storage.log;
    this.contacts = new Contacts(name, log, settings.readdress());
    this.life = random.nextLong();
    this.out = out;
    incarnations.put(name, random.nextLong());
    this.round = random.nextLong() >>> 2;
    this.commit = stored.snapshot().last().index();
  }

  /** Those who count. */
  Members members() {
    return log.members();
  }

  List<String> peers() {
    return contacts.peers();
  }

  /**
   * The log is level with a leader's. Any later members that were heard of are of a lost branch.
   */
  void onLevel() {
    contacts.onLevel();
    heardVersion = 0;
    Ballot ballot = storage.ballot();
    if (ballot.membersVersion() > members().version()) {
      storage.ballot(new Ballot(ballot.logId(), ballot.term(), ballot.vote()));
    }
  }

  /** Of the latest members that it knows to be committed. No earlier ones may be acted on. */
  long membersVersion() {
    return Math.max(heardVersion, storage.ballot().membersVersion());
  }

  void heardCommitted(Members members) {
    heardVersion = Math.max(heardVersion, members.version());
  }

  boolean hasCommittedMembers() {
    return joined && commit >= log.membersSince();
  }

  boolean isEmpty() {
    return log.lastIndex() < 0;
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
    storage.ballot(new Ballot(logId(), term, vote, storage.ballot().membersVersion()));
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
    return new Outline(log.last(), storage.committed(), log.anchor(), log.samples());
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
  boolean sawIncarnation(String member, long incarnation) {
    if (Objects.equals(incarnations.put(member, incarnation), incarnation)) {
      return false;
    }
    round++;
    return true;
  }

  void send(String to, Message message) {
    out.send(to, envelope(message));
  }

  Envelope envelope(Message message) {
    return new Envelope(
        cluster(), incarnations.getOrDefault(name, 0L), log.last().epoch(), message);
  }

  String obstacle(String peer) {
    return out.obstacle(peer);
  }

  void note(Event event) {
    out.note(event);
  }

  void note(Event event, String why) {
    out.note(event, why);
  }
}
