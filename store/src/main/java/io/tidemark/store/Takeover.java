package io.tidemark.store;

import static io.tidemark.core.codec.Decoder.require;

import io.tidemark.core.Shards;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.store.file.FileLayout;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.FileSlabs;
import io.tidemark.store.memory.Slot;
import java.util.Arrays;

/**
 * Rebuilds a writer's books from the shared file that another has left, at any moment. It reads no
 * rows but lists of pages, and those of the shards that an unpublished step had altered.
 *
 * <p>All that it writes leaves the published state as it is, so it may be killed too.
 */
final class Takeover {
  final FileState last;
  final Shard[] shards = new Shard[Shards.COUNT];

  private final Engine engine;
  private final Sharing sharing;

  /**
   * Takes the file over. A shard whose slots are damaged refuses reads from then on.
   *
   * @throws MalformedException if the damage is to more than that
   */
  Takeover(Engine engine, Sharing sharing, FileSlabs slabs) {
    this.engine = engine;
    this.sharing = sharing;
    long origin = sharing.file.origin;
    FileState state = FileState.read(origin, FileLayout.load(origin + FileLayout.STEP));
    if (state == null) {
      throw new MalformedException("its state is damaged");
    }
    last = state;
    require(last.groups() == engine.groups, "it holds another slice");
    sharing.inherit(last);
    engine.reclaimer.continueAfter(last.step());
    engine.allocator.inherit(slabs.inherit());
    require(engine.allocator.claim(sharing.names.inherit()), "the dictionary is out of place");
    sharing.bookmark.inherit(last);
    Arrays.setAll(shards, this::inherit);
    require(!Arrays.stream(shards).allMatch(Shard::damaged), "it refuses all reads");
    require(Totals.of(shards).digest().equals(last.digest()), "its shards do not add up");
    // Views may still read what no index leads to any more.
    engine.allocator.claimUnfreed(engine.reclaimer::retire);
  }

  private Shard inherit(int number) {
    var shard = new Shard(number);
    shard.count(sharing.totals.inherit(number, last.step()));
    long listed = last.listedIndex(number);
    try {
      shard.index(claimed(last.placed(listed & ~FileState.REFUSED), number, Block.NOT_AN_IMAGE));
      shard.buckets(claimed(last.buckets(number), number, Block.BUCKETS));
    } catch (DivergedException e) {
      shard.markDamaged();
    }
    if ((listed & FileState.REFUSED) != 0) {
      shard.markDamaged();
    }
    boolean altered = sharing.totals.isAltered(number);
    long index = shard.index();
    for (int position = 0; position < Index.capacity(index); position++) {
      try {
        claimImage(shard, altered ? undo(shard, position) : Index.get(index, position));
      } catch (DivergedException | MalformedException e) {
        shard.markDamaged();
      }
    }
    claimExtents(shard);
    engine.shards.onInherited(shard);
    return shard;
  }

  /** Claims the block of an index or of buckets, and returns the word that names it. */
  private long claimed(long word, int shard, long kind) {
    long block = Slot.block(word);
    if (word != 0
        && !(Block.sound(block, shard)
            && Block.kind(block) == kind
            && Block.length(block) == Long.BYTES * Slot.hash(word)
            && engine.allocator.claim(block))) {
      throw Block.damaged(shard);
    }
    return word;
  }

  /** A key that the step added came after all others, so no search for those passes its slot. */
  private long undo(Shard shard, int position) {
    long slot = Index.get(shard.index(), position);
    if (slot == 0) {
      return 0;
    }
    long published = Index.imageAt(last.step(), slot, shard.number);
    if (published != slot) {
      Index.set(shard.index(), position, Slot.hasAddress(published) ? published : 0);
    }
    return Index.get(shard.index(), position);
  }

  private void claimImage(Shard shard, long slot) {
    if (slot == 0) {
      return;
    }
    shard.slots++;
    require(engine.allocator.claim(Slot.block(slot)), "an image is out of place");
    if (Slot.kind(slot) == Slot.PAGED) {
      long image = Block.image(slot, shard.number);
      long list = Pages.list(Block.tags(image));
      for (int page = 0; page < Pages.count(list, Block.end(image)); page++) {
        require(engine.allocator.claim(Pages.block(list, page)), "a page is out of place");
      }
    }
  }

  private void claimExtents(Shard shard) {
    long buckets = shard.buckets();
    for (int number = 0; number < Buckets.count(buckets); number++) {
      long extent =
          engine.allocator.blockAround(Buckets.address(buckets, Buckets.entry(buckets, number)));
      if (!engine.allocator.inUse(extent) && !engine.allocator.claim(extent)) {
        shard.markDamaged();
      }
    }
  }
}
