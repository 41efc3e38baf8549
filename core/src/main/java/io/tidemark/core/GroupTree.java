package io.tidemark.core;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;

/**
 * The hash tree over one batch's changes. Each of its 64 leaves covers one group's changes, in
 * order, with their times and with every sweep. The <b>proof</b> for some groups is the largest
 * subtrees that have none of them, so whoever has those groups' changes can work out the root.
 *
 * <p>Every host is sent a proof for every batch, so a node is four bytes. An empty one is zero, and
 * is neither hashed nor sent. See journal/log-by-group.md.
 */
final class GroupTree {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final int ROOT = 1;

  /** The children of node {@code n} are {@code 2n} and {@code 2n + 1}. */
  private final int[] nodes = new int[2 * Groups.COUNT];

  /** The groups under the leaves and proved subtrees that are not empty. */
  private long filled;

  /** Takes the next change of these groups: of one, unless it is a sweep. */
  void add(long groups, long changeHash, long time) {
    filled |= groups;
    for (long left = groups; left != 0; left &= left - 1) {
      int leaf = Groups.COUNT + Long.numberOfTrailingZeros(left);
      nodes[leaf] = (int) HASHER.hashLongLongLongToLong(nodes[leaf], changeHash, time);
    }
  }

  /** Takes the place of the changes of all other groups. */
  void readProof(Groups held, Decoder in) {
    long present = in.varint();
    for (int node = nextNeighbour(held, 0); node != 0; node = nextNeighbour(held, node)) {
      if ((present & 1) != 0) {
        nodes[node] = in.i32();
        filled |= groupsUnder(node);
      }
      present >>>= 1;
    }
    Decoder.require(present == 0, "a proof for other groups");
  }

  /** For some of the groups that {@link #finish} was given. */
  void writeProof(Groups wanted, Encoder out) {
    long present = 0;
    long bit = 1;
    for (int node = nextNeighbour(wanted, 0); node != 0; node = nextNeighbour(wanted, node)) {
      present |= nodes[node] == 0 ? 0 : bit;
      bit <<= 1;
    }
    out.varint(present);
    for (int node = nextNeighbour(wanted, 0); node != 0; node = nextNeighbour(wanted, node)) {
      if (nodes[node] != 0) {
        out.i32(nodes[node]);
      }
    }
  }

  /** Gives the root, once it has these groups' changes and their proof. */
  int finish(Groups held) {
    return join(ROOT, held.bits());
  }

  private int join(int node, long held) {
    if (node < Groups.COUNT && (groupsUnder(node) & held) != 0) {
      int left = (groupsUnder(2 * node) & filled) == 0 ? 0 : join(2 * node, held);
      int right = (groupsUnder(2 * node + 1) & filled) == 0 ? 0 : join(2 * node + 1, held);
      nodes[node] = (left | right) == 0 ? 0 : (int) HASHER.hashIntIntToLong(left, right);
    }
    return nodes[node];
  }

  /** The largest subtree with none of the groups that comes next after this one; 0 is none. */
  private static int nextNeighbour(Groups groups, int previous) {
    long passed = previous == 0 ? 0 : groupsUnder(previous) | (groupsUnder(previous) - 1);
    long others = ~(groups.bits() | passed);
    if (others == 0) {
      return 0;
    }
    int node = Groups.COUNT + Long.numberOfTrailingZeros(others);
    while ((groupsUnder(node / 2) & groups.bits()) == 0) {
      node /= 2;
    }
    return node;
  }

  private static long groupsUnder(int node) {
    int depth = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(node);
    int width = Groups.COUNT >> depth;
    return (-1L >>> (Groups.COUNT - width)) << ((node - (1 << depth)) * width);
  }
}
