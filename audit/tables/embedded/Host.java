import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tidemark.client.Listener;
import io.tidemark.replica.Staleness;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.client.watch.WatchOptions;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Row;
import io.tidemark.store.ViewExpiredException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A bidder that embeds several tables, with views, listeners, reviews and watches. It prints record
 * events. A line of input makes it run out of heap.
 */
public final class Host {
  static final Random RANDOM = new Random();

  /** The recording threads stand aside while the heap is full. The library's do not. */
  private static final ReentrantReadWriteLock HEAP = new ReentrantReadWriteLock(true);

  private static final int VETO_ROWS = 64;
  private static final String FAT = "z".repeat(50_000);

  public static void main(String[] held) throws Exception {
    var builder = Subscriber.builder().origins(setting("origins").split(",")).tables(held);
    builder.name(setting("name")).zone(setting("zone")).listen(setting("listen"));
    builder.directory(Path.of(setting("dir"))).credentials(Path.of(setting("credentials")));
    builder.share(setting("share").isEmpty() ? null : Path.of(setting("share")));
    builder.frameInterval("spend", Duration.ofMillis(2));
    var parts = Stream.of(held).map(part -> part.split(":")).toList();
    for (String[] part : parts) {
      builder.listener(part[0], new Hearer(part[0], part[1]));
      if (Long.getLong("cap." + part[0]) instanceof Long bytes) {
        builder.memoryCapBytes(part[0], bytes);
      }
      builder.review(part[0], staged -> review(part[0], staged));
    }
    Subscriber host = builder.start();
    for (String[] part : parts) {
      Subscriber table = host.table(part[0]);
      repeat(() -> read(part[0], table));
      watches(part[0])
          .forEach((via, options) -> repeat(new Index(table, part[0], part[1], via, options)));
    }
    while (IO.readln() != null) {
      exhaustHeap();
    }
  }

  private static Map<String, WatchOptions> watches(String table) {
    WatchOptions all = WatchOptions.prefix("");
    // Too small for a copy of the rows, so that it must scan for deadlines and versions.
    WatchOptions some = WatchOptions.prefix(Index.PREFIX).memoryBytes(192 << 10);
    return table.equals("temp")
        ? Map.of("watch", all)
        : Map.of("watch", all, "watch-small", some, "watch-slow", some.memoryBytes(2 << 20));
  }

  private static String setting(String name) {
    return System.getProperty(name, "");
  }

  /** Calls a job for ever. It returns the milliseconds until its next turn. */
  private static void repeat(Callable<Integer> job) {
    Thread.ofPlatform()
        .start(
            () -> {
              try {
                while (true) {
                  HEAP.readLock().lock();
                  int pause = job.call();
                  HEAP.readLock().unlock();
                  Thread.sleep(pause);
                }
              } catch (Throwable e) {
                e.printStackTrace();
                Runtime.getRuntime().halt(1);
              }
            });
  }

  private static void exhaustHeap() {
    HEAP.writeLock().lock();
    LockSupport.parkNanos(1); // Links the call while there is room.
    var hog = new ArrayList<byte[]>(1 << 20);
    for (int size = 1 << 20, failures = 0; failures < 25; ) {
      try {
        hog.add(new byte[size]);
      } catch (OutOfMemoryError e) {
        size = Math.max(size / 4, 16);
        failures++;
        LockSupport.parkNanos(40_000_000);
      }
    }
    hog.clear();
    HEAP.writeLock().unlock();
  }

  private static int read(String name, Subscriber table) {
    double t0 = now();
    try (View view = table.view()) {
      var rows = new HashMap<String, Tags>();
      var drawn = RANDOM.ints(12, 0, RANDOM.nextBoolean() ? 24 : 600).mapToObj(n -> "u" + n);
      Stream.concat(Stream.of(Index.MARK), drawn).forEach(key -> copyIfHeld(view, key, rows));
      emit(
          "'read','via':'view','table':'%s','t0':%s,'version':%s,'position':%s,'time':%s,%s,%s",
          name, t0, view.version(), view.position(), view.time(), json(rows), age(view::staleness));
    } catch (NotReadyException | NotHeldException | DivergedException | ViewExpiredException e) {
      String error =
          switch (e) {
            case NotReadyException _ -> "not_ready";
            case NotHeldException _ -> "not_held";
            case DivergedException _ -> "diverged";
            default -> "expired";
          };
      emit("'refusal','via':'view','table':'%s','t0':%s,'error':'%s','keys':[]", name, t0, error);
    }
    return 80;
  }

  private static void copyIfHeld(View view, String key, Map<String, Tags> rows) {
    try {
      Row row = view.get(key);
      rows.put(key, row == null ? null : row.tags());
    } catch (NotHeldException e) {
      // It is another slice's.
    }
  }

  private static Optional<String> review(String table, View staged) {
    var rows = new HashMap<String, Tags>();
    for (int i = 0; i < VETO_ROWS; i++) {
      copyIfHeld(staged, "veto" + i, rows);
    }
    boolean vetoed = rows.values().stream().anyMatch(tags -> tags != null);
    emit("'review','table':'%s','version':%s,'vetoed':%s", table, staged.version(), vetoed);
    return vetoed ? Optional.of("the build asks for a veto") : Optional.empty();
  }

  private record Hearer(String table, String slice) implements Listener {
    @Override
    public void onChanges(long version, long position, List<Change> changes) {
      String keys = changes.stream().map(c -> new String(c.key(), UTF_8)).collect(joining(" "));
      emit("'heard','table':'%s','slice':'%s','position':%s,'keys':'%s'", table, slice, position, keys);
    }

    @Override
    public void onSwitch(long version, long position) {
      emit("'heard','table':'%s','position':%s", table, position);
    }

    @Override
    public void onGap() {
      emit("'heard','table':'%s','position':null", table);
    }
  }

  static String age(Supplier<Staleness> source) {
    double asked = now();
    Staleness staleness = source.get();
    return "'asked':%s,'staleness_ms':%s".formatted(asked, staleness.known() ? staleness.millis() : null);
  }

  static String json(Map<String, Tags> rows) {
    return rows.entrySet().stream()
        .map(row -> "'" + row.getKey() + "':" + json(row.getValue()))
        .collect(joining(",", "'rows':{", "}"));
  }

  static String json(Tags tags) {
    if (tags == null) {
      return "null";
    }
    var deadlines = tags.deadlines();
    return tags.toMap().entrySet().stream()
        .map(t -> "'" + t.getKey() + "':['" + t.getValue().replace(FAT, "fat") + "'," + deadlines.get(t.getKey()) + "]")
        .collect(joining(",", "{", "}"));
  }

  static double now() {
    return System.nanoTime() / 1e9;
  }

  static void emit(String format, Object... values) {
    IO.println(("{'kind':" + format.formatted(values) + ",'t1':" + now() + "}").replace('\'', '"'));
  }
}
