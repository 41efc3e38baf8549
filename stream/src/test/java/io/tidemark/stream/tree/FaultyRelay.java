package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import io.tidemark.core.Selection;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Link;
import io.tidemark.stream.log.Codebook;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Plays a relay whose excerpts have the right head and proof, and the wrong changes. */
public final class FaultyRelay {
  /** What it does to the first group in an excerpt. */
  public enum Fault {
    DROPS,
    SWAPS,
    REPLAYS,
    LEAVES_OUT_WITH_A_TRUE_PROOF
  }

  /** Any excerpt has this. */
  public static final Selection ANY = new Selection(Groups.NONE, false);

  private final Fault fault;
  private final Map<Link, Codebook> books = new HashMap<>();
  private final Map<Groups, List<Change>> earlier = new HashMap<>();
  private int spoilt;

  public FaultyRelay(Fault fault) {
    this.fault = fault;
  }

  public int spoilt() {
    return spoilt;
  }

  /** A message to a child, coded as it was. */
  public byte[] send(Link link, byte[] message, boolean spoils) {
    Codebook book = books.getOrDefault(link, Codebook.NONE);
    Down down = Down.fromBytes(message, in -> book.read(in, ANY, 0));
    if (down instanceof Down.NewCodebook news) {
      books.put(link, news.book());
    }
    return spoils && down instanceof Down.Frame frame
        ? frame.with(spoil(frame.batches())).toBytes(book)
        : message;
  }

  public List<Batch> spoil(List<Batch> batches) {
    return batches.stream().map(this::spoil).toList();
  }

  private Batch spoil(Batch batch) {
    var index = BatchIndex.of(batch);
    Groups held = index.selection().groups();
    List<Change> all = index.changes(held);
    if (held.isAll() || all.isEmpty()) {
      return batch;
    }
    Groups victim = Groups.only(Shards.groupOf(Shards.of(all.getFirst().key())));
    var rest = new Groups(held.bits() & ~victim.bits());
    List<Change> own = index.changes(victim);
    List<Change> wrong =
        switch (fault) {
          case DROPS, LEAVES_OUT_WITH_A_TRUE_PROOF -> List.of();
          case SWAPS -> own.reversed();
          case REPLAYS -> earlier.getOrDefault(victim, own);
        };
    earlier.put(victim, own);
    if (wrong.equals(own)) {
      return batch;
    }
    spoilt++;
    if (fault == Fault.LEAVES_OUT_WITH_A_TRUE_PROOF) {
      return index.excerpt(new Selection(rest, false));
    }
    var changes = new ArrayList<>(wrong);
    changes.addAll(index.changes(rest));
    byte[] raw = batch.raw();
    var forged = new Encoder().raw(raw, 0, raw.length - list(all).length).raw(list(changes));
    return batch.withPacked(
        new Encoder().varint(forged.length()).bytes(forged.toBytes()).toBytes());
  }

  /** The end of an excerpt whose changes all have its latest time. */
  private static byte[] list(List<Change> changes) {
    var out = new Encoder().varint(changes.size());
    if (!changes.isEmpty()) {
      out.varint(0).varint(0);
    }
    changes.forEach(change -> change.encodeSaved(out));
    return out.toBytes();
  }
}
