package io.tidemark.publish.roll;

import io.tidemark.api.publish.PartitionedBlock;
import io.tidemark.api.publish.Partitions;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.publish.log.LazyLogged;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.work.Spill;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Logged changes as a {@link Spill} holds them, with numbers for their sources. A position and a
 * time count from those before them in their segment. Thread-safe.
 */
final class LogRecords {
  /** A block is packed once one partition has this much, and so never outgrows a segment. */
  private static final int SEGMENT_BYTES = 4 << 20;

  /** Some batches: their changes to rows as slices of a spill, and their sweeps. */
  record Sorted(List<byte[]> slices, List<Logged> sweeps) {}

  private final List<String> sources = new CopyOnWriteArrayList<>(List.of(""));
  private final Map<String, Integer> numbers = new ConcurrentHashMap<>(Map.of("", 0));

  Sorted sort(Log.Entries changes) {
    var sorting = new Sorting();
    changes.forEach(sorting::add);
    sorting.pack();
    return sorting.sorted;
  }

  private final class Sorting {
    final Sorted sorted = new Sorted(new ArrayList<>(), new ArrayList<>());
    private final PartitionedBlock block = new PartitionedBlock();
    private final Encoder change = new Encoder();
    private final long[] positions = new long[Partitions.COUNT];
    private final long[] times = new long[Partitions.COUNT];
    private String source = "";
    private int number;

    void add(LazyLogged logged) {
      if (logged.isSweep()) {
        sorted.sweeps().add(logged.decoded());
        return;
      } else if (!logged.source().equals(source)) {
        source = logged.source();
        number = numbers.computeIfAbsent(source, LogRecords.this::number);
      }
      int partition = Partitions.of(logged.keyHash());
      long position = logged.position();
      Encoder out = block.records(partition);
      out.varint(position - positions[partition]).varint(logged.time() - times[partition]);
      positions[partition] = position;
      times[partition] = logged.time();
      out.varint(number);
      if (number != 0) {
        out.varint(logged.offset()).bool(logged.late());
      }
      logged.encodeSaved(change.length(0));
      if (out.bytes(change.array(), 0, change.length()).length() >= SEGMENT_BYTES) {
        pack();
      }
    }

    void pack() {
      sorted.slices().addAll(block.pack());
      Arrays.fill(positions, 0);
      Arrays.fill(times, 0);
    }
  }

  private synchronized int number(String source) {
    sources.add(source);
    return sources.size() - 1;
  }

  Cursor cursor() {
    return new Cursor();
  }

  /** Steps through a segment, and decodes only what is asked for. One thread. */
  final class Cursor {
    private byte[] records = {};
    private Decoder in = new Decoder(records);
    private int source;
    private long offset;
    private boolean late;
    private int start;
    int length;
    long position;
    long time;

    /** Where the record goes on after its position and its time. */
    int rest;

    void open(byte[] segment) {
      records = segment;
      in = new Decoder(segment);
      position = 0;
      time = 0;
    }

    boolean next() {
      if (!in.hasMore()) {
        return false;
      }
      position += in.varint();
      time += in.varint();
      readRest();
      return true;
    }

    /** Goes back to a record, given what it was found to have. */
    void reopen(byte[] segment, int knownRest, long knownPosition, long knownTime) {
      records = segment;
      in = new Decoder(segment, knownRest, segment.length - knownRest);
      position = knownPosition;
      time = knownTime;
      readRest();
    }

    private void readRest() {
      rest = in.offset();
      source = in.upTo(Integer.MAX_VALUE);
      offset = source == 0 ? position : in.varint();
      late = source != 0 && in.bool();
      length = in.count();
      start = in.skip(length);
    }

    long keyHash() {
      // An encoded change has its key after one byte.
      var key = new Decoder(records, start + 1, length - 1);
      int keyLength = key.count();
      return Shards.hash(records, key.offset(), keyLength);
    }

    Logged decode() {
      Change change = Change.decodeAt(time, new Decoder(records, start, length));
      return new Logged(position, sources.get(source), offset, late, change);
    }
  }
}
