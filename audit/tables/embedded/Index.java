import io.tidemark.client.Subscriber;
import io.tidemark.client.watch.Watch;
import io.tidemark.client.watch.WatchEvent;
import io.tidemark.client.watch.WatchOptions;
import io.tidemark.core.Tags;
import io.tidemark.store.NotHeldException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;

/** A copy of a table that is kept by a watch alone, and is recorded as reads. */
final class Index implements Callable<Integer> {
  static final String MARK = "last-write";
  static final String PREFIX = "u1";

  private final Subscriber table;
  private final WatchOptions options;
  private final String who;
  private final String slice;
  private final String prefix;
  private final boolean slow;
  private final Map<String, Tags> rows = new HashMap<>();
  private final Set<String> changed = new HashSet<>();
  private Watch watch;
  private WatchEvent.Synced synced;
  private boolean owesAllRows;
  private double opened;
  private double printed;

  /** The mark as of the last {@code Synced}, which tells a dropped table from the next. */
  private String published;

  Index(Subscriber table, String name, String slice, String via, WatchOptions options) {
    this.table = table;
    this.options = options;
    this.slice = slice;
    who = "'table':'%s','via':'%s'".formatted(name, via);
    prefix = via.equals("watch") ? "" : PREFIX;
    slow = via.equals("watch-slow");
  }

  @Override
  public Integer call() throws InterruptedException {
    try {
      if (watch == null) {
        opened = Host.now();
        watch = table.watch(options);
      }
      take(watch.poll(Duration.ofMillis(100)));
    } catch (NotHeldException e) {
      if (watch != null) {
        watch.close();
        watch = null;
        synced = null;
        Host.emit("'refusal',%s,'t0':%s,'error':'not_held','keys':[]", who, opened);
      }
      return 200;
    }
    if (synced != null && Host.now() > printed + 0.5) {
      print(published); // An index that is not being updated must say that it ages.
    }
    return slow && Host.RANDOM.nextInt(700) == 0 ? Host.RANDOM.nextInt(6000) : 0;
  }

  private void take(WatchEvent event) {
    switch (event) {
      case null -> {}
      case WatchEvent.Reset(String reason) -> {
        rows.clear();
        owesAllRows = true;
        Host.emit("'reset',%s,'reason':'%s'", who, reason.replace('\'', ' '));
      }
      case WatchEvent.Paused _ -> owesAllRows = true;
      case WatchEvent.Changed row -> {
        String key = row.keyText();
        Tags had = row.after() == null ? rows.remove(key) : rows.put(key, row.after());
        changed.add(key);
        if (!Objects.equals(had, row.before()) || Objects.equals(had, row.after())) {
          Host.emit(
              "'untold',%s,'key':'%s','had':%s,'before':%s",
              who, key, Host.json(had), Host.json(row.before()));
        }
      }
      case WatchEvent.Synced state -> {
        owesAllRows |= synced == null || synced.version() != state.version();
        synced = state;
        published = Host.json(rows.containsKey(MARK) ? Map.of(MARK, rows.get(MARK)) : Map.of());
        if (owesAllRows) {
          String scope = ",'lines':%s,'slice':'%s','prefix':'%s'";
          print(Host.json(rows) + scope.formatted(rows.size(), slice, prefix));
          owesAllRows = false;
          changed.clear();
        } else if (Host.now() > printed + 0.1) {
          var some = new HashMap<String, Tags>();
          changed.forEach(key -> some.put(key, rows.get(key)));
          some.computeIfAbsent(MARK, rows::get);
          print(Host.json(some));
          changed.clear();
        }
      }
    }
  }

  private void print(String content) {
    Host.emit(
        "'read',%s,'t0':%s,'version':%s,'position':%s,'time':%s,%s,%s",
        who, opened, synced.version(), synced.position(), synced.time(), content, Host.age(synced::staleness));
    printed = Host.now();
    owesAllRows |= Host.RANDOM.nextInt(10 + rows.size() / 30) == 0;
  }
}
