package io.tidemark.load;

import io.tidemark.core.Change;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.io.IOException;

/**
 * Two sums of an input's changes, by which a copy is known that has one of them replaced, removed
 * or put in, however long and alike they are.
 *
 * @param sum of their hashes
 * @param weighted the same, with each multiplied by the weight of its place
 * @param weight that of the next place
 */
record OneEdit(long count, long sum, long weighted, long weight) {
  /** Each place weighs this many times as much as the one before. */
  private static final long BASE = 0x9E3779B97F4A7C15L;

  static final OneEdit EMPTY = new OneEdit(0, 0, 0, 1);

  OneEdit then(long hash) {
    return new OneEdit(count + 1, sum + hash, weighted + weight * hash, weight * BASE);
  }

  /**
   * @param whole the input's own sums
   */
  boolean leadsTo(Spool input, OneEdit whole) throws IOException {
    if (Math.abs(whole.count - count) > 1) {
      return false;
    }
    var search =
        new Spool.Visitor() {
          private OneEdit before = EMPTY;
          private boolean found = isAfter(EMPTY, whole);

          @Override
          public void change(long line, Change change) {
            before = before.then(Sketch.hash(change));
            found |= isAfter(before, whole);
          }
        };
    input.replay(search);
    return search.found;
  }

  /** Whether one edit just after this start of the copy explains both sums. */
  private boolean isAfter(OneEdit start, OneEdit copy) {
    long gained = copy.sum - sum;
    long added = copy.count - count;
    // The changes behind the edit have each moved by as many places as were added.
    long behind = (added > 0 ? weighted : copy.weighted) - start.weighted;
    return copy.weighted - weighted == start.weight * gained + added * (BASE - 1) * behind;
  }

  void encode(Encoder out) {
    out.varint(count).i64(sum).i64(weighted).i64(weight);
  }

  static OneEdit decode(Decoder in) {
    return new OneEdit(in.varint(), in.i64(), in.i64(), in.i64());
  }
}
