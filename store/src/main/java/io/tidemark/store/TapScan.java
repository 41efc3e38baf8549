package io.tidemark.store;

import io.tidemark.core.digest.Digest;
import io.tidemark.store.memory.Block;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * A {@link LocalScan} of the rows that a {@link Tap} wants. Each shard can be read once.
 *
 * <p>Reads throw {@link DivergedException} on damage, and {@link ViewExpiredException} once the
 * table has taken the memory back.
 */
public final class TapScan implements AutoCloseable {
  /** The rows of a shard in two states, less some of those that are equal in both. */
  public record Sides(List<RowCopy> before, List<RowCopy> after) {}

  private final Engine engine;
  private final LocalScan scan;
  private final byte[] prefix;

  TapScan(Engine engine, LocalScan scan, byte[] prefix) {
    this.engine = engine;
    this.scan = scan;
    this.prefix = prefix;
  }

  /** That of all the shard's rows, whatever their keys. It outlasts the scan. */
  public Digest digest(int shard) {
    return scan.digest(shard);
  }

  public List<RowCopy> rows(int shard) {
    return scan.readImages(shard, images -> copy(wanted(images)));
  }

  /** Only the rows with a deadline that is after one time, and no later than another. */
  public List<RowCopy> rowsExpiring(int shard, long after, long through) {
    var finder = new TagFinder();
    LongPredicate expires =
        image -> finder.any(Block.tags(image), Block.end(image), after, through);
    return scan.readImages(shard, images -> copy(wanted(images).filter(expires)));
  }

  /** Reads a shard of this scan and of an earlier one, without the images that they share. */
  public Sides rowsSince(TapScan earlier, int shard) {
    return earlier.scan.readImages(
        shard,
        former -> {
          long[] before = earlier.wanted(former).sorted().toArray();
          return scan.readImages(
              shard,
              images -> {
                long[] after = wanted(images).sorted().toArray();
                return new Sides(
                    earlier.copy(without(before, after)), copy(without(after, before)));
              });
        });
  }

  private static LongStream without(long[] sorted, long[] others) {
    return Arrays.stream(sorted).filter(image -> Arrays.binarySearch(others, image) < 0);
  }

  /** Lets go of a shard unread. */
  public void skip(int shard) {
    scan.leave(shard);
  }

  private LongStream wanted(LongStream images) {
    return images.filter(this::hasPrefix);
  }

  private boolean hasPrefix(long image) {
    int keyLength = Block.shortLength(Block.body(image));
    return keyLength >= prefix.length
        && Block.equal(Block.tags(image) - keyLength, prefix, 0, prefix.length);
  }

  private List<RowCopy> copy(LongStream images) {
    var rows = new ArrayList<RowCopy>();
    images.forEach(image -> {
      scan.requireOpen();
      rows.add(new RowCopy(image, engine.dictionary.names()));
    });
    return rows;
  }

  @Override
  public void close() {
    scan.close();
  }
}
