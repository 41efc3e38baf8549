package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.RowDraft;
import io.tidemark.core.row.RowEditor.Outcome;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.TagList;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Applies changes to a row in {@link Pages}, at the cost of the pages that they touch. */
final class PageEditor {
  private record Touched(Encoder before, RowDraft draft) {}

  private final ShardWriter shards;
  private final Drafting drafting;
  private final ImageReader reader;
  private final ImagePacker packer;
  private final Encoder firstRead = new Encoder(0);
  private final TagList firstParts = new TagList();
  private final Encoder tags = new Encoder(0);
  private final Encoder packed = new Encoder(0);
  private final Encoder entries = new Encoder(0);

  /** By place: page n is at 2n + 1, and a new page beside a large tag's is at an even one. */
  private final NavigableMap<Integer, Touched> touched = new TreeMap<>();

  private long list;
  private long end;
  private long tagsBytes;
  private int anomalies;
  private Digest difference = Digest.ZERO;

  PageEditor(ShardWriter shards, Drafting drafting, ImageReader reader, ImagePacker packer) {
    this.shards = shards;
    this.drafting = drafting;
    this.reader = reader;
    this.packer = packer;
  }

  /** Tries the changes on a paged image, and says whether {@link #write} is the way to go on. */
  boolean draft(RowChanges row, long image) {
    for (Change change : row.changes) {
      if (change.op().replaces()) {
        return false;
      }
    }
    touched.clear();
    list = Pages.list(Block.tags(image));
    end = Block.end(image);
    tagsBytes = Pages.canonicalBytes(list);
    anomalies = 0;
    row.changes.forEach(this::draft);
    // Written whole, a row that has thinned out gets full pages again.
    if (tagsBytes > RowLayout.MAX_BYTES
        && Pages.count(list, end) <= 4 * tagsBytes / ImagePacker.PAGE_BYTES) {
      return true;
    }
    touched.clear();
    return false;
  }

  private void draft(Change change) {
    long before = tagsBytes;
    boolean amiss = false;
    TagCursor tag = change.tags().cursor();
    for (boolean more = tag.next(); more; ) {
      int place = placeOf(tag);
      int start = tag.start();
      do {
        more = tag.next();
      } while (more && placeOf(tag) == place);
      Tags own = Tags.fromEncoded(Arrays.copyOfRange(tag.array(), start, tag.start()));
      RowDraft draft = touched.computeIfAbsent(place, this::open).draft;
      tagsBytes -= draft.tagsBytes();
      Outcome outcome = draft.apply(change.part(change.op(), own), null);
      tagsBytes += draft.tagsBytes();
      amiss |= change.op() == Change.Op.INCREMENT && outcome != Outcome.APPLIED;
    }
    if (amiss || (tagsBytes > before && tagsBytes > Limits.ROW_BYTES)) {
      anomalies++;
    }
  }

  private int placeOf(TagCursor tag) {
    int number = Pages.find(list, end, tag.array(), tag.nameOffset(), tag.nameLength());
    long page = Pages.page(list, number);
    int beside =
        Block.length(page) > RowLayout.MAX_BYTES
            ? Pages.compareFirst(page, tag.array(), tag.nameOffset(), tag.nameLength())
            : 0;
    return 2 * number + 1 - Integer.signum(beside);
  }

  private Touched open(int place) {
    boolean first = touched.isEmpty();
    Encoder out = first ? firstRead.length(0) : new Encoder(0);
    if (first) {
      firstParts.clear();
    }
    if (place % 2 == 1) {
      long page = Pages.page(list, place / 2);
      Decoder.require(shards.inUse(page), "a page is damaged");
      reader.readPage(page, out, first ? firstParts : null);
    }
    return new Touched(out, RowDraft.of(out.array(), out.length()));
  }

  /**
   * Writes the drafted row's next image, and returns its slot.
   *
   * @param inherits whether it takes over the untouched pages, as no shard keeps the image before
   */
  long write(RowChanges row, long previous, boolean inherits) {
    difference = Digest.ZERO;
    entries.length(0);
    int copied = 0;
    for (var entry : touched.entrySet()) {
      int place = entry.getKey();
      carry(copied, place / 2, inherits);
      copied = (place + 1) / 2;
      entry.getValue().draft.writeTo(tags.length(0));
      difference = difference.plus(between(entry.getValue().before, tags));
      TagList earlier = touched.size() == 1 ? firstParts : null;
      packer.packPages(row.keyHash, tags.array(), 0, tags.length(), earlier, packed.length(0));
      shards.newPages(row.keyHash, new Decoder(packed.array(), 0, packed.length()), entries);
    }
    carry(copied, Pages.count(list, end), inherits);
    for (int place : touched.keySet()) {
      if (inherits && place % 2 == 1) {
        drafting.replace(Pages.page(list, place / 2));
      }
    }
    difference = difference.forKey(row.key, 0, row.key.length);
    touched.clear();
    packed.length(0).bytes(row.key);
    return shards.newList(
        row.keyHash, previous, packed.array(), 0, packed.length(), tagsBytes, entries);
  }

  /** What a change to a page does to its digest. The tags at either end are mostly as they were. */
  private static Digest between(Encoder was, Encoder after) {
    byte[] before = was.array();
    byte[] now = after.array();
    int same = Arrays.mismatch(before, 0, was.length(), now, 0, after.length());
    if (same < 0) {
      return Digest.ZERO;
    }
    var old = new TagCursor().reset(before, 0, was.length());
    while (old.next() && old.valueOffset() + old.valueLength() <= same) {}
    int start = old.start();
    var fresh = new TagCursor().reset(now, start, after.length() - start);
    fresh.next();
    while (!Arrays.equals(before, old.start(), was.length(), now, fresh.start(), after.length())) {
      (was.length() - old.start() >= after.length() - fresh.start() ? old : fresh).next();
    }
    return Digest.ofTags(now, start, fresh.start())
        .minus(Digest.ofTags(before, start, old.start()));
  }

  private void carry(int from, int to, boolean inherits) {
    if (inherits) {
      Pages.carry(list, from, to, entries);
      return;
    }
    for (int number = from; number < to; number++) {
      shards.copyPage(Pages.page(list, number), entries);
    }
  }

  /** What the last {@link #write} did to the table's totals. */
  Totals difference() {
    return new Totals(difference, 0, tagsBytes - Pages.canonicalBytes(list));
  }

  long bufferBytes() {
    return Encoder.capacity(firstRead, tags, packed, entries);
  }

  int anomalies() {
    return anomalies;
  }
}
