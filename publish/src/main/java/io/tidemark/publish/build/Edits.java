package io.tidemark.publish.build;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Change;
import io.tidemark.core.Encoder;
import io.tidemark.core.Manifest;
import io.tidemark.core.RowChunk;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.origin.control.NewVersion;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records what a build of changed rows does to its base, for {@link LaterBuilds}. The record has a
 * delta's form: a tombstone for each row that is deleted, and for each other row that changes, the
 * names of the tags that are set or removed. Safe on any thread.
 */
final class Edits implements AutoCloseable {
  private static final byte[] NO_VALUE = {};

  private final ChunkOutput output;
  private final EarlierRows earlier;

  /** The remainders of partitions that have overtaken an earlier one. */
  private final Map<Integer, RowChunk> waiting = new HashMap<>();

  private int joined;

  Edits(Chunks chunks, EarlierRows earlier) {
    this.earlier = earlier;
    output = new ChunkOutput(chunks.write());
  }

  /**
   * One partition of the job's rows, before the log is applied to them.
   *
   * @param named the keys in the job's files
   * @param built those of them that it gave a row
   * @param blurred those whose edits the log or a deadline may hide, or seem to make
   */
  record Given(Keys named, Keys built, Rows blurred) {}

  static Given given(int partition, Keys built, Rows next, RollForward log, boolean expiring) {
    Keys named = Objects.requireNonNull(next.scope());
    var keys = new Keys();
    if (expiring) {
      named.all().forEach(keys::add); // A sweep may have left no trace of what expired.
    }
    log.stretch(partition, named)
        .forEachPiece(piece -> {
          for (Logged logged : piece) {
            EncodedRow key = EncodedRow.ofKey(logged.change().key());
            if (!built.contains(key) || countsFromZero(logged.change(), next.get(key))) {
              keys.add(key);
            }
          }
        });
    var blurred = new Rows(keys);
    next.all().stream().filter(keys::contains).forEach(blurred::add);
    return new Given(named, built, blurred);
  }

  /** After an increment, a counter that was 0 looks like one that was absent. */
  private static boolean countsFromZero(Change change, @Nullable EncodedRow row) {
    TagCursor tag = change.tags().cursor();
    if (change.op() != Change.Op.INCREMENT || !tag.next()) {
      return false;
    }
    Counter.Count count = Counter.Count.in(row, tag.name());
    return count == null || count.value() == 0;
  }

  /**
   * Takes one partition of both tables, at one position. The blurred rows are compared at the stamp
   * instead, if a stored chain still gives the base there. An erased key is never recorded.
   */
  void note(int partition, Given given, Rows base, Rows next, long time, ErasedRows erased) {
    EarlierRows.Dated read =
        earlier.atStamp(partition, Objects.requireNonNull(given.blurred.scope()));
    var keys = new Rows();
    Predicate<byte[]> ignored = erased.test();
    given.named.all().stream().filter(key -> !ignored.test(key.key())).forEach(keys::add);
    List<List<EncodedRow>> shards = keys.byShard();
    ChunkOutput.ShardEntries edits =
        (shard, entries) -> {
          for (EncodedRow key : shards.get(shard)) {
            if (read != null && given.blurred.knows(key)) {
              add(
                  entries,
                  key,
                  read.rows().at(key, read.time()),
                  given.blurred.at(key, read.time()));
            } else {
              // A deletion counts even if the log has since made the row anew.
              EncodedRow later = given.built.contains(key) ? next.at(key, time) : null;
              add(entries, key, base.at(key, time), later);
            }
          }
        };
    join(partition, output.write(partition, edits));
  }

  private static void add(
      Encoder entries, EncodedRow key, @Nullable EncodedRow old, @Nullable EncodedRow later) {
    if (later == null) {
      if (old != null) {
        RowChunk.addTombstone(entries, key.key());
      }
      return;
    }
    var olds = LaterBuilds.tags(old);
    var laters = LaterBuilds.tags(later);
    if (old == null || !olds.equals(laters)) {
      var names = new Tags.Builder();
      Stream.concat(olds.keySet().stream(), laters.keySet().stream())
          .distinct()
          .filter(name -> !Objects.equals(olds.get(name), laters.get(name)))
          .forEach(name -> names.put(Counters.bytes(name), NO_VALUE));
      EncodedRow edit = EncodedRow.of(key.key(), names.build());
      RowChunk.addRow(entries, edit.array(), edit.offset(), edit.length());
    }
  }

  private synchronized void join(int partition, RowChunk rest) {
    waiting.put(partition, rest);
    while (waiting.containsKey(joined)) {
      output.join(Objects.requireNonNull(waiting.remove(joined++)));
    }
  }

  /** Makes the record durable here, and names it in the version to which this delta leads. */
  NewVersion finish(NewVersion version, Manifest delta) throws IOException {
    return version.withEdits(
        output.finish(output.manifest(Objects.requireNonNull(delta.table())), null));
  }

  @Override
  public void close() {
    output.close();
  }
}
