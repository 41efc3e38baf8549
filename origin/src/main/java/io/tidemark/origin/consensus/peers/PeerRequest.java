package io.tidemark.origin.consensus.peers;

import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.Members;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.origin.ledger.Proposal;
import org.jspecify.annotations.Nullable;

/** What one member asks of another. */
public sealed interface PeerRequest {
  /**
   * Holds a {@link Proposal#toBytes}, and is answered with its outcome. {@code applied} is the
   * sender's last entry.
   */
  record Forward(long table, byte[] proposal, EntryId applied) implements PeerRequest {}

  /** Answered with the peer's wall clock. */
  record AskTime() implements PeerRequest {}

  /** Answered with whether the leader has begun it. */
  record Change(Members next) implements PeerRequest {}

  /** From a member that is preferred as the leader. The answer is empty. */
  record HandOver(String heir) implements PeerRequest {}

  default void write(FieldWriter out) {
    switch (this) {
      case Forward request ->
          out.message(
              1,
              to ->
                  to.bytes(1, request.proposal)
                      .message(2, request.applied::write)
                      .uint(3, request.table));
      case Change request -> out.message(3, to -> to.message(1, request.next, Members::write));
      case HandOver request -> out.message(4, to -> to.string(1, request.heir));
      case AskTime _ -> out.message(2, _ -> {});
    }
  }

  /** Null for a request that only a later release knows. */
  static @Nullable PeerRequest read(int kind, FieldReader in) {
    return switch (kind) {
      case 1 -> new Forward(in.uint(3), in.bytes(1), in.message(2, EntryId::read));
      case 2 -> new AskTime();
      case 3 -> new Change(in.message(1, Members::read));
      case 4 -> new HandOver(in.string(1));
      default -> null;
    };
  }
}
