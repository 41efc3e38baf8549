package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;

import io.tidemark.consensus.raft.Message.Introduction;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Tells who the members are to those that may not know, once they have changed: a new member, one
 * whose disk is old or empty, and one that was removed. A peer that knows this member sends it
 * pulses, so only the silent and the removed are told.
 */
final class Introductions {
  private static final long EVERY = 50 * MS;

  private final Self self;
  private final SafeStart start;
  private final FailureDetector health;
  private @Nullable UUID toJoin;
  private long dueAt;

  Introductions(Self self, SafeStart start, FailureDetector health) {
    this.self = self;
    this.start = start;
    this.health = health;
  }

  void mayJoin(UUID logId) {
    toJoin = logId;
  }

  void tick() {
    Members members = self.members();
    UUID logId = self.logId();
    if (members.version() < Math.max(1, self.membersVersion())
        || logId == null
        || self.time.now() < dueAt) {
      return;
    }
    dueAt = self.time.now() + EVERY;
    CommittedTail history = CommittedTail.of(self.log, self.storage.committed());
    var introduction = new Introduction(logId, members, self.hasCommittedMembers(), history);
    for (String name : self.contacts.addresses().keySet()) {
      if (members.removed().containsKey(name)
          || (members.names().contains(name) && health.silence(name) > EVERY)) {
        self.send(name, introduction);
      }
    }
  }

  void onIntroduction(String from, Introduction said, boolean leads) {
    Members members = said.members();
    if (isForThisMember(said) && isOfAnotherHistory(said)) {
      start.onForkedCaller(from);
      self.contacts.onCall(from, members);
      return;
    }
    if (said.committed()
        && ((self.isEmpty() && said.logId().equals(toJoin)) || isForThisMember(said))) {
      self.heardCommitted(members);
    }
    if (!isForThisMember(said)) {
      return;
    }
    if (said.committed()
        && !self.isEmpty()
        && members.version() >= Math.max(self.contacts.newest().version(), self.membersVersion())) {
      if (members.removed().containsKey(self.name)) {
        throw new RemovedException(members);
      }
      if (leads
          && members.version() > self.members().version()
          && self.members().isOnlyVoter(self.name)) {
        throw new IllegalStateException(
            "this folder is from when this origin was the only one, and its cluster now has %s. Writes that it took since its start are not in that cluster. Start it with --join on an empty folder"
                .formatted(String.join(", ", members.names())));
      }
    }
    self.contacts.onIntroduction(from, members);
  }

  /**
   * The members of another history say nothing of this one's. An only voter heeds them all the
   * same, as nobody else vouches for its history.
   */
  private boolean isOfAnotherHistory(Introduction said) {
    return !self.members().isOnlyVoter(self.name)
        && said.history().forksFrom(self.log, self.storage.committed());
  }

  /** One that was told of no peers would otherwise found a cluster of its own. */
  private boolean isForThisMember(Introduction said) {
    if (self.logId() != null) {
      return said.logId().equals(self.logId());
    }
    return said.members().names().contains(self.name)
        && (said.logId().equals(toJoin) || self.members().isOnlyVoter(self.name));
  }
}
