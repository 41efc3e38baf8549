package io.tidemark.peers;

import io.tidemark.core.Change;
import io.tidemark.rig.roles.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import redis.clients.jedis.AbstractTransaction;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Sends the writes that are waiting as one transaction. It keeps them all, so after a failover it
 * resumes from what the new primary holds, and counts what that one lacks.
 */
final class ValkeyWriter {
  /** The key, and the channel, with the number of the last write. */
  static final String LAST = "last";

  private final ValkeyServers servers;
  private final int timeoutMillis;
  private final List<List<Change>> log = new ArrayList<>();
  private final Semaphore added = new Semaphore(0);
  private volatile int acknowledged;
  private final AtomicInteger lost = new AtomicInteger();

  ValkeyWriter(ValkeyServers servers, int timeoutMillis) {
    this.servers = servers;
    this.timeoutMillis = timeoutMillis;
  }

  void start() {
    Thread.ofPlatform().daemon().name("writer").start(this::run);
  }

  synchronized void add(List<Change> changes) {
    log.add(changes);
    added.release();
  }

  int acknowledged() {
    return acknowledged;
  }

  /** How many acknowledged writes a failover took back. */
  int lost() {
    return lost.get();
  }

  private void run() {
    while (true) {
      try (Jedis primary = ValkeyServers.connect(servers.primary(), timeoutMillis)) {
        int held = Integer.parseInt(primary.get(LAST));
        lost.addAndGet(Math.max(0, acknowledged - held));
        for (acknowledged = held; ; added.drainPermits()) {
          write(primary, after(acknowledged));
          added.acquireUninterruptibly();
        }
      } catch (JedisException e) {
        Waits.sleep(Duration.ofMillis(20));
      }
    }
  }

  private synchronized List<List<Change>> after(int write) {
    return List.copyOf(log.subList(write, log.size()));
  }

  private void write(Jedis primary, List<List<Change>> writes) {
    int through = acknowledged + writes.size();
    String last = Integer.toString(through);
    if (writes.stream().allMatch(List::isEmpty)) {
      // The data stays as it is, so that digests can be compared at the end.
      primary.publish(LAST, last);
    } else {
      AbstractTransaction transaction = primary.multi();
      writes.forEach(changes -> changes.forEach(change -> queue(transaction, change)));
      transaction.set(LAST, last);
      transaction.publish(LAST, last);
      transaction.exec();
    }
    acknowledged = through;
  }

  private static void queue(AbstractTransaction transaction, Change change) {
    String key = Table.key(change);
    Map<String, String> tags = change.tags().toMap();
    String[] names = tags.keySet().toArray(String[]::new);
    switch (change.op()) {
      case PUT -> {
        transaction.del(key);
        transaction.hset(key, tags);
      }
      case DELETE -> transaction.del(key);
      case SET_TAGS -> transaction.hset(key, tags);
      case REMOVE_TAGS -> transaction.hdel(key, names);
      case INCREMENT -> transaction.hincrBy(key, names[0], change.by());
    }
  }
}
