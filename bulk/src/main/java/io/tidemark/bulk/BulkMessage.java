package io.tidemark.bulk;

import io.tidemark.core.Node;
import io.tidemark.core.version.ChunkId;
import java.util.BitSet;
import java.util.List;

/** What travels on one bulk connection, which serves one manifest. {@link BulkWire} encodes it. */
sealed interface BulkMessage {
  /** How badly a child needs what it asks its parent for. */
  enum Need {
    /** Its peers keep it busy: only chunks that no sibling has been given. */
    FRESH,
    /** Its peers have nothing for it: also chunks that have had time to arrive through them. */
    HUNGRY,
    /** It has no peers, or has waited too long: anything. */
    STARVED
  }

  record BlockId(int chunk, int block) {}

  /** The first message of the node that connects, as a child or as a peer. */
  record Join(
      Node node, ChunkId manifest, boolean asChild, boolean needsManifest, Chunks.Fetch urgency)
      implements BulkMessage {}

  /** The only message of a further connection of a node that has joined: see {@link Lanes}. */
  record Lane(Node node, ChunkId manifest) implements BulkMessage {}

  /**
   * The answer to a join.
   *
   * @param manifest empty unless it was needed
   * @param has what a peer holds; a parent does not say
   * @param siblings a parent's other children
   */
  record Welcome(byte[] manifest, BitSet has, List<Node> siblings) implements BulkMessage {}

  /**
   * The other answer to a join.
   *
   * @param busy whether it is only a matter of time; otherwise the joiner should look elsewhere
   */
  record Refuse(boolean busy, int retryMillis, List<Node> siblings) implements BulkMessage {}

  /**
   * A peer's new chunks. An empty one is a sign of life, from anyone.
   *
   * @param satisfied whether the sender wants nothing more
   */
  record Have(BitSet chunks, boolean satisfied) implements BulkMessage {}

  /** The sender does not have this chunk after all. */
  record Lack(int chunk) implements BulkMessage {}

  /** A child asks to be offered about so many bytes of these chunks. Replaces an open ask. */
  record Ask(BitSet chunks, Need need, int bytes) implements BulkMessage {}

  /**
   * The chunks that a child may request. A parent that has none of those asked for stays silent.
   *
   * @param chunks empty if the parent expects them to arrive through siblings
   * @param alone whether the parent has nobody else to save its link for
   */
  record Offer(BitSet chunks, boolean alone) implements BulkMessage {}

  /** From a parent, more siblings; from a child, a wish for them. */
  record Introduce(List<Node> siblings) implements BulkMessage {}

  /**
   * Requests blocks.
   *
   * @param held how many chunks the sender has
   * @param received how many blocks have come since its last request
   */
  record Request(Chunks.Fetch urgency, int held, int received, List<BlockId> blocks)
      implements BulkMessage {}

  /** The block's bytes lie in the frame that brought them. */
  record Block(BlockId id, byte[] frame, int offset, int length) implements BulkMessage {}

  /** Takes back the requests for a chunk that came from elsewhere. */
  record Cancel(int chunk) implements BulkMessage {}
}
