package io.tidemark.core;

import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A batch that has been unpacked and has passed its chain, from which changes are taken by their
 * group or key without decoding the others. They are numbered from 0, among those that the batch
 * holds. Safe on any thread.
 *
 * <p>Asking for what an excerpt lacks throws {@link MalformedException}, and never gives less.
 */
public final class BatchIndex {
  /** The outline, and the place in the whole batch of each change that is held. */
  private record Places(BatchOutline outline, int[] ofChange) {}

  private static final int OWN_BYTES = 1000;
  private static final int BYTES_A_CHANGE = 21;

  private final Batch batch;
  private final GroupedLayout layout;
  private final ChangeList changes;
  private final boolean hasExcerpts;

  /** Read when first needed, as hosts never do. */
  private volatile @Nullable Places places;

  private BatchIndex(Batch batch, GroupedLayout layout, boolean hasExcerpts) {
    this.batch = batch;
    this.layout = layout;
    this.changes = layout.changes;
    this.hasExcerpts = hasExcerpts;
  }

  /** Throws {@link MalformedException} if the batch fails its chain. */
  public static BatchIndex of(Batch batch) {
    return of(batch, batch.raw());
  }

  /** The same, but null for a {@link PlainLayout}, which it does not check. */
  public static @Nullable BatchIndex ifItHasExcerpts(Batch batch) {
    byte[] raw = batch.raw();
    return Batch.isGrouped(raw, raw.length) ? of(batch, raw) : null;
  }

  static BatchIndex of(Batch batch, byte[] raw) {
    boolean grouped = Batch.isGrouped(raw, raw.length);
    // A plain batch is read only until the log has dropped it, so it needs no quick way of its own.
    byte[] laidOut = grouped ? raw : GroupedLayout.encode(batch.plainContents(raw)).toBytes();
    var layout = new GroupedLayout(new Decoder(laidOut), batch.count());
    if (grouped) {
      batch.requireChain(layout.hash);
    }
    return new BatchIndex(batch, layout, grouped);
  }

  public Batch batch() {
    return batch;
  }

  /** About the memory that it takes, besides its batch. */
  public long heapBytes() {
    return OWN_BYTES + batch.rawLength() + (long) BYTES_A_CHANGE * size();
  }

  public Selection selection() {
    return layout.selection;
  }

  /** How many changes it holds. */
  public int size() {
    return changes.size();
  }

  /** Whether a change is of these groups, as a sweep always is. */
  public boolean isIn(int i, Groups groups) {
    return ChangeList.isIn(changes.groups[i], groups);
  }

  /** The {@link Shards#hash} of a change's key. */
  public long keyHash(int i) {
    return changes.keyHashes[i];
  }

  public Change.Op op(int i) {
    return changes.op(i);
  }

  public long time(int i) {
    return changes.times[i];
  }

  /** Decodes one, with its write's time. */
  public Change change(int i) {
    return changes.decode(i);
  }

  /** Copies one as {@link Change#encodeSaved} writes it. */
  public void encodeSaved(int i, Encoder out) {
    changes.copy(i, out);
  }

  /** These groups' changes and every sweep, in order. */
  public List<Change> changes(Groups groups) {
    require(new Selection(groups, false));
    var found = new ArrayList<Change>(groups.hasAll(selection().groups()) ? size() : 0);
    for (int i = 0; i < size(); i++) {
      if (isIn(i, groups)) {
        found.add(change(i));
      }
    }
    return found;
  }

  /** What the whole batch does to the cursors. */
  public CursorMove move() {
    return layout.move(batch.after());
  }

  /** Every write of the whole batch. This and the next three need the outline. */
  public List<WriteHead> writes() {
    return Collections.unmodifiableList(places().outline.heads());
  }

  public WriteHead write(int i) {
    return places().outline.headAt(places().ofChange[i]);
  }

  public long position(int i) {
    return batch.after() + 1 + places().ofChange[i];
  }

  /** A change's offset in its source; -1 if it has none. */
  public long offset(int i) {
    return places().outline.offsetAt(places().ofChange[i]);
  }

  Batch.Contents contents() {
    require(Selection.WHOLE);
    return new Batch.Contents(places().outline.writes(changes(Groups.ALL)), move().stated());
  }

  /**
   * The batch with only this part, uncompressed. A {@link PlainLayout} has no proof to give, and
   * stays whole.
   */
  public Batch excerpt(Selection wanted) {
    require(wanted);
    if (!hasExcerpts || wanted.equals(selection())) {
      return batch;
    }
    Encoder raw = layout.cut(wanted);
    return batch.withPacked(Compression.asIs(raw.array(), raw.length()));
  }

  private void require(Selection wanted) {
    Decoder.require(selection().covers(wanted), Batch.LACKS_GROUPS);
  }

  private Places places() {
    Places known = places;
    if (known == null) {
      require(new Selection(Groups.NONE, true));
      places = known = new Places(layout.outline(batch.after()), placesOfChanges());
    }
    return known;
  }

  /** The tree proves the order within each group, and the outline that among them. */
  private int[] placesOfChanges() {
    var found = new int[size()];
    int i = 0;
    for (int place = 0; place < batch.count(); place++) {
      byte group = layout.groupAt[place];
      if (ChangeList.isIn(group, selection().groups())) {
        Decoder.require(i < size() && changes.groups[i] == group, "changes out of order");
        found[i++] = place;
      }
    }
    Decoder.require(i == size(), "changes out of order");
    return found;
  }
}
