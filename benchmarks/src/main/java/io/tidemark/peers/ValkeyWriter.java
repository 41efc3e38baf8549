package io.tidemark.peers;

import io.tidemark.core.Change;
import io.tidemark.rig.roles.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Sends the writes that are waiting as one transaction, in one round trip. It keeps them all, so
 * after a failover it resumes from what the new primary holds.
 */
final class ValkeyWriter implements Source.Sink {
  /** A longer transaction would keep a server from answering its pings. */
  private static final int MAX_CHANGES = 5000;

  private record Entry(Source.Write write, CompletableFuture<Boolean> saved) {}

  private final ValkeyServers servers;
  private final Duration timeout;
  private final List<Entry> log = new ArrayList<>();

  ValkeyWriter(ValkeyServers servers, Duration timeout) {
    this.servers = servers;
    this.timeout = timeout;
    Tasks.start(this::run);
  }

  @Override
  public synchronized CompletableFuture<?> send(Source.Write write) {
    log.add(new Entry(write, new CompletableFuture<>()));
    notifyAll();
    return log.getLast().saved();
  }

  private void run() {
    for (int acknowledged = 0; ; ) {
      try (Jedis primary = ValkeyServers.connect(servers.primary().orElseThrow(), timeout)) {
        int held = Mark.parse(primary.get(Valkey.LAST)).write();
        if (held < acknowledged) {
          System.err.println("a failover lost " + (acknowledged - held) + " acknowledged writes");
        }
        for (; ; held = write(primary, after(held))) {
          between(Math.min(acknowledged, held), held).forEach(each -> each.saved().complete(true));
          acknowledged = held;
        }
      } catch (JedisException _) {
        Waits.sleep(Duration.ofMillis(20));
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private synchronized List<Entry> between(int after, int through) {
    return List.copyOf(log.subList(after, through));
  }

  /** Waits for the writes that follow this one. */
  private synchronized List<Entry> after(int write) throws InterruptedException {
    while (log.size() == write) {
      wait();
    }
    int through = write;
    for (int changes = 0; through < log.size() && changes < MAX_CHANGES; through++) {
      changes += log.get(through).write().changes().size();
    }
    return between(write, through);
  }

  /** Returns the number of the last write. */
  private static int write(Jedis primary, List<Entry> entries) {
    Mark mark = entries.getLast().write().mark();
    try (Pipeline commands = primary.pipelined()) {
      commands.sendCommand(Command.MULTI, new String[0]);
      entries.forEach(each -> each.write().changes().forEach(change -> queue(commands, change)));
      commands.set(Valkey.LAST, mark.text());
      commands.publish(Valkey.LAST, mark.text());
      var outcome = commands.sendCommand(Command.EXEC, new String[0]);
      commands.sync();
      // Throws if the server refused, as a deposed primary does.
      outcome.get();
    }
    return mark.write();
  }

  private static void queue(Pipeline commands, Change change) {
    String key = Table.key(change);
    Map<String, String> tags = change.tags().toMap();
    String[] names = tags.keySet().toArray(String[]::new);
    switch (change.op()) {
      case PUT -> {
        commands.del(key);
        commands.hset(key, tags.isEmpty() ? Map.of(Valkey.BARE, "") : tags);
      }
      case DELETE, ERASE -> commands.del(key);
      case UNERASE, SWEEP -> {}
      case SET_TAGS -> commands.hset(key, tags);
      case REMOVE_TAGS -> commands.hdel(key, names);
      case INCREMENT -> commands.hincrBy(key, names[0], change.by());
    }
  }
}
