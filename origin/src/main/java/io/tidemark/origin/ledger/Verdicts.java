package io.tidemark.origin.ledger;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The latest verdicts on what senders have sent, up to a cap. */
final class Verdicts<V> {
  /**
   * @param serial higher for a later one; 0 for those from before the strict rules, whose order
   *     release 0.4.0 did not store
   */
  record Kept<V>(long serial, String sender, long fingerprint, V verdict) {}

  private final int cap;

  /** By fingerprint. The sender that was judged longest ago comes first. */
  private final LinkedHashMap<String, Map<Long, Kept<V>>> bySender = new LinkedHashMap<>();

  private final TreeSet<Kept<V>> byAge =
      new TreeSet<>(
          Comparator.<Kept<V>>comparingLong(Kept::serial)
              .thenComparing(Kept::sender)
              .thenComparingLong(Kept::fingerprint));

  Verdicts(int cap) {
    this.cap = cap;
  }

  boolean isEmpty() {
    return bySender.isEmpty();
  }

  boolean has(String sender) {
    return bySender.containsKey(sender);
  }

  @Nullable V get(String sender, long fingerprint) {
    Kept<V> kept = bySender.getOrDefault(sender, Map.of()).get(fingerprint);
    return kept == null ? null : kept.verdict;
  }

  void add(String sender, long fingerprint, V verdict, boolean strict) {
    long last = byAge.isEmpty() ? 0 : byAge.getLast().serial;
    put(new Kept<>(strict ? last + 1 : 0, sender, fingerprint, verdict));
  }

  void put(Kept<V> kept) {
    var own = bySender.computeIfAbsent(kept.sender, _ -> new TreeMap<>());
    bySender.putLast(kept.sender, own);
    Kept<V> replaced = own.put(kept.fingerprint, kept);
    if (replaced != null) {
      byAge.remove(replaced);
    }
    byAge.add(kept);
  }

  /** Forgets the oldest of too many. Before the strict rules, it forgets a sender at a time. */
  void trim(boolean strict) {
    while (byAge.size() > cap) {
      if (strict) {
        Kept<V> oldest = byAge.removeFirst();
        var own = Objects.requireNonNull(bySender.get(oldest.sender));
        own.remove(oldest.fingerprint);
        if (own.isEmpty()) {
          bySender.remove(oldest.sender);
        }
      } else {
        forget(bySender.firstEntry().getKey());
      }
    }
  }

  void forget(String sender) {
    var own = bySender.remove(sender);
    if (own != null) {
      own.values().forEach(byAge::remove);
    }
  }

  /** In the order in which {@link #put} rebuilds them. */
  void forEach(BiConsumer<String, Collection<Kept<V>>> visitor) {
    bySender.forEach((sender, own) -> visitor.accept(sender, own.values()));
  }
}
