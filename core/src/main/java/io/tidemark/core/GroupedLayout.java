package io.tidemark.core;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.List;

/**
 * The raw bytes of a batch since {@link Features#RELEASE_5}, whole or as an excerpt. In order:
 *
 * <ol>
 *   <li>A zero, with which no {@link PlainLayout} begins, and the kind of chain.
 *   <li>The {@link Selection} that it holds.
 *   <li>The whole batch's {@link CursorMove}.
 *   <li>The {@link BatchOutline}. If groups are left out, the group at each position follows, and a
 *       hash of all the changes. Without the outline, one hash stands for all three.
 *   <li>If groups are left out, the proof: see {@link GroupTree}.
 *   <li>The {@link ChangeList}.
 * </ol>
 *
 * <p>Every selection of a batch gives the same {@link #hash}, which the chain takes in.
 */
final class GroupedLayout {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** The kind of chain that covers a {@link GroupTree}. */
  private static final int GROUP_TREE = 1;

  private final int count;
  private final Decoder move;
  private final GroupTree tree = new GroupTree();
  private final Decoder outline;
  private final int allChangesHash;
  private final int outlineHash;
  final Selection selection;
  final ChangeList changes;

  /** The group at each position of the whole batch; empty without the outline. */
  final byte[] groupAt;

  final long hash;

  static Encoder encode(Batch.Contents contents) {
    List<Write> writes = contents.writes();
    CursorMove move = CursorMove.of(contents);
    var summary = new Encoder();
    move.encode(summary);
    var out = start(Selection.WHOLE, 256).bytes(summary.array(), 0, summary.length());
    ChangeList.encode(writes, move.time(), out.bytes(BatchOutline.encode(writes, move)));
    return out;
  }

  private static Encoder start(Selection selection, int capacity) {
    var out = new Encoder(capacity).u8(0).u8(GROUP_TREE);
    selection.encode(out);
    return out;
  }

  /** Whether raw bytes that begin so have this layout. */
  static boolean beginsWith(byte first) {
    return first == 0;
  }

  /** Reads only the start of the raw bytes. */
  static Selection selection(Decoder in) {
    in.u8();
    return Selection.decode(in.format("chain", GROUP_TREE));
  }

  /** Reads all of a batch that has so many positions. */
  GroupedLayout(Decoder in, int count) {
    this.count = count;
    selection = selection(in);
    Groups held = selection.groups();
    move = in.nested();
    outline = selection.outline() ? in.nested() : new Decoder(in.array(), 0, 0);
    byte[] stated = in.raw(selection.outline() && !held.isAll() ? count : 0);
    int statedHash = selection.isWhole() ? 0 : in.i32();
    if (!held.isAll()) {
      tree.readProof(held, in);
    }
    int changesHash = selection.isWhole() ? (int) hashOf(in) : statedHash;
    changes = new ChangeList(in, CursorMove.decodeTime(move.fork()), held, tree);
    Decoder.require(
        held.isAll() ? changes.size() == count : changes.size() <= count,
        "batch has the wrong count");
    groupAt = selection.isWhole() ? changes.groups : stated;
    allChangesHash = changesHash;
    outlineHash =
        selection.outline()
            ? (int)
                HASHER.hashLongLongLongToLong(
                    hashOf(outline), HASHER.hashBytesToLong(groupAt), changesHash)
            : statedHash;
    long both = (long) outlineHash << Integer.SIZE | Integer.toUnsignedLong(tree.finish(held));
    hash = HASHER.hashLongLongLongToLong(count, hashOf(move), both);
  }

  private static long hashOf(Decoder rest) {
    return HASHER.hashBytesToLong(rest.array(), rest.offset(), rest.remaining());
  }

  CursorMove move(long after) {
    return CursorMove.decode(move.fork(), after + count);
  }

  BatchOutline outline(long after) {
    return new BatchOutline(outline.fork(), after, count, move(after));
  }

  /** The same bytes, whichever selection that covers it they are cut from. */
  Encoder cut(Selection wanted) {
    Groups groups = wanted.groups();
    Encoder out = start(wanted, 128 + (int) groups.shareOf(move.array().length));
    out.bytes(move.array(), move.offset(), move.remaining());
    if (!wanted.outline()) {
      out.i32(outlineHash);
    } else {
      out.bytes(outline.array(), outline.offset(), outline.remaining());
      out.raw(groupAt).i32(allChangesHash);
    }
    if (!groups.isAll()) {
      tree.writeProof(groups, out);
    }
    changes.cut(groups, out);
    return out;
  }
}
