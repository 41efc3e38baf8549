package io.tidemark.origin.writes;

import io.tidemark.core.Shards;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.origin.ledger.Proposal;
import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * When each write that is being retried first came. A follower's round can outlast a try, and a
 * write that counted as new each time would never find the copy level. Not thread-safe.
 */
final class FirstArrivals {
  /** After a longer pause, the same words count as a new write. */
  private static final Duration RETRIED_WITHIN = Duration.ofSeconds(10);

  private record Tries(long firstNanos, long lastNanos) {}

  private final LinkedHashMap<Long, Tries> byHash = new LinkedHashMap<>();

  /** Notes a try, and returns the time of the first with the same claim and changes. */
  long note(Proposal.Save save, long atNanos) {
    while (!byHash.isEmpty() && isOver(byHash.firstEntry().getValue(), atNanos)) {
      byHash.pollFirstEntry();
    }
    var words = new Encoder().i64(Write.fingerprint(save.parts()));
    save.claim().write(new FieldWriter(words));
    long hash = Shards.hash(words.array(), 0, words.length());
    Tries before = byHash.get(hash);
    long firstNanos = before == null || isOver(before, atNanos) ? atNanos : before.firstNanos;
    byHash.putLast(hash, new Tries(firstNanos, atNanos));
    return firstNanos;
  }

  private static boolean isOver(Tries tries, long nanos) {
    return nanos - tries.lastNanos > RETRIED_WITHIN.toNanos();
  }
}
