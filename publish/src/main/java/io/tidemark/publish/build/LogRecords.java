package io.tidemark.publish.build;

import io.tidemark.api.publish.Block;
import io.tidemark.api.publish.Partitions;
import io.tidemark.core.Change;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongPredicate;

/** Logged changes as a {@link Spill} holds them, with numbers for their sources. Thread-safe. */
final class LogRecords {
  /** A block is packed once one partition has this much, and so never outgrows a segment. */
  private static final int SEGMENT_BYTES = 4 << 20;

  /** Some batches: their changes to rows as slices of a spill, and their sweeps. */
  record Sorted(List<byte[]> slices, List<Logged> sweeps) {}

  private final List<String> sources = new CopyOnWriteArrayList<>(List.of(""));
  private final Map<String, Integer> numbers = new ConcurrentHashMap<>(Map.of("", 0));

  Sorted sort(Log.Entries changes) {
    var sorted = new Sorted(new ArrayList<>(), new ArrayList<>());
    var block = new Block();
    var change = new Encoder();
    changes.forEach(logged -> {
      if (logged.isSweep()) {
        sorted.sweeps().add(logged.decoded());
        return;
      }
      Encoder out = block.records(Partitions.of(logged.keyHash()));
      out.varint(logged.position()).varint(logged.time());
      Integer source = numbers.get(logged.source());
      out.varint(source != null ? source : numbers.computeIfAbsent(logged.source(), this::number));
      if (!logged.source().isEmpty()) {
        out.varint(logged.offset()).bool(logged.late());
      }
      logged.encodeSaved(change.length(0));
      if (out.bytes(change.array(), 0, change.length()).length() >= SEGMENT_BYTES) {
        sorted.slices().addAll(block.pack());
      }
    });
    sorted.slices().addAll(block.pack());
    return sorted;
  }

  private synchronized int number(String source) {
    sources.add(source);
    return sources.size() - 1;
  }

  /**
   * Adds a segment's changes to those keys whose hashes pass, and decodes no other.
   *
   * @return their size
   */
  long decode(byte[] records, LongPredicate keys, List<Logged> changes) {
    long bytes = 0;
    for (var in = new Decoder(records); in.hasMore(); ) {
      long position = in.varint();
      long time = in.varint();
      int source = in.upTo(Integer.MAX_VALUE);
      long offset = source == 0 ? position : in.varint();
      boolean late = source != 0 && in.bool();
      int length = in.count();
      int start = in.skip(length);
      // An encoded change has its key after one byte.
      var key = new Decoder(records, start + 1, length - 1);
      int keyLength = key.count();
      if (keys.test(Shards.hash(records, key.offset(), keyLength))) {
        Change change = Change.decode(new Decoder(records, start, length)).at(time);
        changes.add(new Logged(position, sources.get(source), offset, late, change));
        bytes += length;
      }
    }
    return bytes;
  }
}
