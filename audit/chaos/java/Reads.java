import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Tags;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.Row;
import io.tidemark.store.Scan;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;

/**
 * Four readers of a table: a quick one, one that holds its views, one that awaits positions, and a
 * scanner.
 */
final class Reads {
  private static final int SHARDS = 4096;
  private static final int SHARDS_A_STEP = 256;

  private Reads() {}

  static void start(Subscriber table, String node, String via) {
    String who = node + ",'via':'" + via;
    Recorder.repeat(who + "'", 50, dice -> read(table, who + "'", dice, false));
    Recorder.repeat(who + "-held'", 300, dice -> read(table, who + "-held'", dice, true));
    Recorder.repeat(who + "-await'", 300, dice -> await(table, who + "-await'", dice));
    Recorder.repeat(
        who + "-scan'", 12000, dice -> scan(table, who + "-scan'", dice, via.equals("java")));
  }

  private static void await(Subscriber table, String who, Random dice) throws Exception {
    long position;
    try (View view = table.view()) {
      position = view.position() + dice.nextInt(2) * dice.nextInt(30);
    }
    String wait = ",'awaited':%s,'called':%s".formatted(position, Recorder.now());
    table.awaitPosition(position, Duration.ofSeconds(2));
    read(table, who + wait, dice, false);
  }

  private static void read(Subscriber table, String who, Random dice, boolean hold) {
    double t0 = Recorder.now();
    try (View view = table.view()) {
      String state =
          "'t0':%s,'opened':%s,'version':%s,'position':%s,'time':%s,'count':%s"
              .formatted(
                  t0, Recorder.now(), view.version(), view.position(), view.time(), view.rows());
      var rows = new StringJoiner(",", "{", "}");
      var unheld = new StringJoiner(",", "[", "]");
      for (String key : keys(dice)) {
        if (hold && dice.nextInt(6) == 0) {
          Recorder.pause(dice.nextInt(dice.nextInt(8) == 0 ? 9000 : 900));
        }
        try {
          Row row = view.get(key);
          rows.add("'" + key + "':" + Recorder.row(row == null ? null : row.tags()));
        } catch (NotHeldException e) {
          unheld.add("'" + key + "'");
        }
      }
      String fields = "%s,'asked':%s,'stale':%s,'rows':%s,'unheld':%s";
      Recorder.add(
          "read",
          who,
          fields,
          state,
          Recorder.now(),
          Recorder.millis(view.staleness()),
          rows,
          unheld);
    }
  }

  private static Iterable<String> keys(Random dice) {
    var keys = new LinkedHashSet<>(List.of("build", "last", "total"));
    List.of(12, 12, 400, 400, 5000).forEach(users -> keys.add("u" + dice.nextInt(users)));
    keys.add("e" + dice.nextInt(300));
    keys.add("f" + dice.nextInt(20));
    keys.add((dice.nextInt(8) == 0 ? "w" : "z") + dice.nextInt(3));
    return keys;
  }

  private static void scan(Subscriber table, String who, Random dice, boolean byShard)
      throws Exception {
    double t0 = Recorder.now();
    int napMillis = dice.nextInt(3) * 300;
    try (Scan scan = table.scan()) {
      double opened = Recorder.now();
      var rows = new StringJoiner(",", "{", "}");
      int count = 0;
      for (int shard = 0; shard < SHARDS || !byShard; shard += SHARDS_A_STEP) {
        Recorder.pause(napMillis);
        RowChunk chunk = byShard ? scan.read(shard, shard + SHARDS_A_STEP) : scan.next();
        if (chunk == null) {
          break;
        }
        for (var at = chunk.cursor(); at.next(); count++) {
          String key = new String(chunk.entries(), at.keyOffset(), at.keyLength(), UTF_8);
          byte[] tags =
              Arrays.copyOfRange(
                  chunk.entries(), at.tagsOffset(), at.tagsOffset() + at.tagsLength());
          rows.add("'" + key + "':" + Recorder.row(Tags.fromEncoded(tags)));
        }
      }
      String state =
          "'t0':%s,'opened':%s,'version':%s,'position':%s,'time':%s"
              .formatted(t0, opened, scan.version(), scan.position(), scan.time());
      Recorder.add(
          "read",
          who,
          "%s,'stated':%s,'lines':%s,'blob':'%s'",
          state,
          scan.rows(),
          count,
          Recorder.pack(rows.toString()));
    }
  }
}
