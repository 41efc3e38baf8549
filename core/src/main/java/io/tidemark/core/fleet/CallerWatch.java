package io.tidemark.core.fleet;

import io.tidemark.core.TableName;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Keeps one node's {@link Callers}. Safe on any thread. */
public final class CallerWatch {
  /** Each goes to the other origins with every pulse. */
  private static final int MOST = 32;

  /** A node that wants a table asks some origin every 5 seconds. */
  private static final Duration WANTED_FOR = Duration.ofSeconds(15);

  /** From one run of a nightly job to the next. */
  private static final Duration REMEMBERED = Duration.ofHours(36);

  private record Wish(String node, long atMillis) {}

  private record Holder(String name, Validity certificate) {
    /** A short-lived certificate may have been for one job. */
    long rememberedMillis() {
      long life = certificate.untilSeconds() - certificate.fromSeconds();
      return Math.min(REMEMBERED.toSeconds(), life / 5) * 1000;
    }
  }

  private final LongSupplier nanos;
  private final Predicate<TableName> exists;
  private final Map<TableName, Wish> wishes = new TreeMap<>();
  private final Map<Holder, Long> usedMillis = new LinkedHashMap<>();

  public CallerWatch(LongSupplier nanos, Predicate<TableName> exists) {
    this.nanos = nanos;
    this.exists = exists;
  }

  /** A node holds or awaits a table, which is not known to have been dropped. */
  public synchronized void wants(String node, TableName table) {
    if (!exists.test(table) && (wishes.size() < MOST || wishes.containsKey(table))) {
      wishes.put(table, new Wish(node, nowMillis()));
    }
  }

  /** A client has shown this certificate. Of too many, those that end first are kept. */
  public synchronized void uses(String name, Validity certificate) {
    usedMillis.put(new Holder(name, certificate), nowMillis());
    if (usedMillis.size() > MOST) {
      usedMillis.remove(
          Collections.max(
              usedMillis.keySet(),
              Comparator.comparingLong(holder -> holder.certificate.untilSeconds())));
    }
  }

  public synchronized Callers callers() {
    long now = nowMillis();
    wishes.keySet().removeIf(exists);
    wishes.values().removeIf(wish -> now - wish.atMillis > WANTED_FOR.toMillis());
    usedMillis.entrySet().removeIf(use -> now - use.getValue() > use.getKey().rememberedMillis());
    var missed = new TreeMap<String, String>();
    wishes.forEach((table, wish) -> missed.put(table.value(), wish.node));
    return new Callers(
        missed,
        usedMillis.entrySet().stream()
            .map(use ->
                new Callers.Use(use.getKey().name, use.getKey().certificate, now - use.getValue()))
            .toList());
  }

  private long nowMillis() {
    return nanos.getAsLong() / 1_000_000;
  }
}
