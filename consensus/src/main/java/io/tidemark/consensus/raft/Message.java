package io.tidemark.consensus.raft;

import io.tidemark.core.codec.Rope;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** All that members say to each other. */
public sealed interface Message {
  /** Goes in the log's order, on a link of its own, so that it never holds up the others. */
  sealed interface InLine extends Message {}

  /** Carries its sender's term. */
  sealed interface InTerm extends Message {
    long term();
  }

  /** Part of an election. */
  sealed interface OfElection extends Message {}

  /** Only a leader sends it. */
  sealed interface FromLeader extends InTerm {}

  /** The safe start's question. {@code life} tells the asking process from all others. */
  record Ask(long life, long nonce, Outline log) implements Message {}

  /**
   * The answer to it.
   *
   * @param founding says that the id is fresh, so a first entry may be made under it
   * @param fit how this log stands to the asker's
   * @param members those of its log
   * @param membersVersion see {@link Self#membersVersion}
   */
  record Answer(
      long nonce,
      @Nullable UUID logId,
      boolean founding,
      boolean started,
      long term,
      Outline log,
      Outline.Fit fit,
      Members members,
      long membersVersion)
      implements Message {
    EntryId last() {
      return log.last();
    }
  }

  /**
   * Who the members are, and whether that is known to be committed: see {@link Introductions}.
   *
   * @param history the sender's
   */
  record Introduction(UUID logId, Members members, boolean committed, CommittedTail history)
      implements Message {}

  /**
   * Goes from each member to each, to measure links.
   *
   * @param stamp the sender's clock
   * @param unbroken for how long the sender has run without a stall
   * @param echo the receiver's last stamp, plus the time since it came; 0 if none has
   * @param trouble with the sender's disk, or empty
   * @param grades of the links into the sender, by name: see {@link PeerWatch#grade}
   */
  record Pulse(
      long life,
      long stamp,
      long unbroken,
      long echo,
      String trouble,
      Map<String, Integer> grades,
      EntryId last,
      Strain strain)
      implements Message {}

  /** Asks whether a vote could be had in {@code nextTerm}. It changes nobody's term. */
  record PreVote(long nextTerm, long poll, EntryId last) implements OfElection {}

  record PreVoteGranted(long poll, EntryId committed) implements OfElection {}

  record AskVote(long term, long round, EntryId last) implements InTerm, OfElection {}

  /** It counts only for a log that holds {@code committed}, as one of another history may not. */
  record Vote(long term, long round, EntryId committed) implements InTerm, OfElection {}

  /**
   * The answer to anything from an earlier term, or the word of a leader that has stepped down.
   *
   * @param lastKept from such a leader: it committed none of its entries after this one
   */
  record Stale(long term, @Nullable EntryId lastKept) implements InTerm {
    Stale(long term) {
      this(term, null);
    }
  }

  /** The entries through {@code sent} are on their way, and weigh {@code flightBytes}. */
  record Heartbeat(long term, long round, long commit, long sent, long flightBytes)
      implements FromLeader {}

  /** {@code attempt} counts the times that the leader has gone back for this follower. */
  record Append(
      long term, long round, long attempt, long commit, EntryId previous, List<LogEntry> entries)
      implements FromLeader, InLine {}

  /** A stretch of a snapshot of {@code size} bytes. The first has the header. */
  record Piece(
      long term, EntryId last, Snapshot.@Nullable Header header, int size, int offset, Rope bytes)
      implements FromLeader, InLine {}

  record Commit(long term, long commit) implements FromLeader, InLine {}

  /** Tells a follower whose log ends in {@code last} to stand at once. */
  record TakeOver(long term, EntryId last) implements FromLeader, InLine {}

  /**
   * The follower has the leader's log through {@code matched}, and on disk through {@code synced}.
   */
  record Ack(long term, long round, long matched, long synced) implements InTerm, InLine {}

  /** Asks a member that does not lead for the entries that follow one: see {@link LogSalvage}. */
  record Fetch(long term, EntryId after) implements InTerm {}

  /** Entries after {@code previous}, from a log that ends in {@code last}. */
  record Offer(long term, EntryId asked, EntryId last, EntryId previous, List<LogEntry> entries)
      implements InTerm, InLine {}

  /** The append did not join the follower's log. The leader should go on from {@code hint}. */
  record Reject(long term, long attempt, EntryId hint) implements InTerm, InLine {}
}
