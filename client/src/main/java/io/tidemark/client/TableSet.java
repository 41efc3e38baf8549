package io.tidemark.client;

import io.tidemark.client.watch.Watch;
import io.tidemark.client.watch.WatchOptions;
import io.tidemark.core.TableName;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.Scan;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeoutException;

/** A subscriber that is made of one for each table. */
sealed class TableSet<T extends TableSubscriber> implements Subscriber permits FleetSubscriber {
  /** Filled before the set is shared. */
  final SequencedMap<String, T> held = new LinkedHashMap<>();

  @Override
  public List<String> tables() {
    return List.copyOf(held.keySet());
  }

  @Override
  public T table(String name) {
    T table = held.get(name);
    if (table == null) {
      throw NotHeldException.ofTable(name);
    }
    return table;
  }

  final T defaultTable() {
    return table(TableName.DEFAULT.value());
  }

  @Override
  public View view() {
    return defaultTable().view();
  }

  @Override
  public boolean isReady() {
    for (T table : held.values()) {
      if (!table.isSettled()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean isDropped() {
    return held.values().stream().allMatch(Subscriber::isDropped);
  }

  @Override
  public void awaitReady(Duration timeout) throws InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    for (T table : held.values()) {
      table.await(table::isSettled, timeout, System.nanoTime() - startNanos, "ready");
    }
  }

  @Override
  public void awaitPosition(long position, Duration timeout)
      throws InterruptedException, TimeoutException {
    defaultTable().awaitPosition(position, timeout);
  }

  @Override
  public Scan scan() {
    return defaultTable().scan();
  }

  @Override
  public Capture capture() {
    return defaultTable().capture();
  }

  @Override
  public Watch watch(WatchOptions options) {
    return defaultTable().watch(options);
  }

  @Override
  public Status status() {
    return onlyOrDefault().status();
  }

  @Override
  public Reads reads() {
    return onlyOrDefault().reads();
  }

  private T onlyOrDefault() {
    return held.size() == 1 ? held.firstEntry().getValue() : defaultTable();
  }

  @Override
  public void close() {
    held.values().forEach(Subscriber::close);
  }
}
