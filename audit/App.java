import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tidemark.client.Listener;
import io.tidemark.client.RefusedException;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Row;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An application on the public library, as a writer or a subscriber. It prints record events. */
public final class App implements Listener {
  private static final List<String> FIXED_KEYS = List.of("last-write", "total", "build", "text");
  private static final int CROWD = 40;
  private static final ThreadLocal<String> SPEAKER = ThreadLocal.withInitial(() -> "");

  public static void main(String[] args) throws Exception {
    List<String> origins = List.of(args[1].split(","));
    if (args[0].equals("writer")) {
      write(origins, Duration.ofSeconds(Long.parseLong(args[2])));
      return;
    }
    if (args[0].equals("crowd")) {
      crowd(origins, args);
      return;
    }
    var builder = Subscriber.builder().origins(origins).name(args[2]).zone(args[3]).insecure(true);
    builder.listen(args[4] + ":7400").directory(Path.of(args[5]));
    String relays = System.getProperty("relays", "");
    if (!relays.isEmpty()) {
      // By reflection, as this file must also compile against 0.3.0.
      builder
          .getClass()
          .getMethod("relays", List.class)
          .invoke(builder, List.of(relays.split(",")));
    }
    try (Subscriber table = builder.listener(new App()).review(App::review).start()) {
      read(table, Integer.parseInt(args[6]), 10);
    }
  }

  /** Many subscribers, each with its own name, port and folder, and a thread that reads it. */
  private static void crowd(List<String> origins, String[] args) {
    for (int i = 0; i < CROWD; i++) {
      String name = args[2] + "." + i;
      var builder = Subscriber.builder().origins(origins).name(name).zone(args[3]).insecure(true);
      builder.listen(args[4] + ":" + (7500 + i)).directory(Path.of(args[5], name));
      Thread.ofPlatform()
          .start(
              () -> {
                SPEAKER.set(",'node':'" + name + "'");
                emit("'start'");
                try (Subscriber table = builder.start()) {
                  read(table, Integer.parseInt(args[6]), 200);
                } catch (Exception e) {
                  e.printStackTrace();
                  System.exit(1);
                }
              });
    }
  }

  /** A line of input is an id and its changes, between tabs. No call waits for another. */
  private static void write(List<String> origins, Duration timeout) {
    try (Writer writer = Writer.builder().origins(origins).timeout(timeout).connect()) {
      var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines();
      for (String line : (Iterable<String>) lines::iterator) {
        String[] parts = line.split("\t");
        writer
            .write(Arrays.stream(parts).skip(1).map(App::change).toList())
            .thenApply(saved -> "200,'first':" + saved.first() + ",'last':" + saved.last())
            .exceptionally(App::failure)
            .thenAccept(outcome -> emit("'answer','id':'%s','status':%s", parts[0], outcome));
      }
    }
  }

  private static String failure(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    return cause instanceof RefusedException refused
        ? refused.status() + ",'error':'" + refused.code() + "'"
        : "0,'error':'" + cause.getClass().getSimpleName() + "'";
  }

  private static Change change(String text) {
    String[] words = text.split(" ");
    return switch (words[0]) {
      case "put" -> Change.put(words[1], Map.of(words[2], words[3]));
      case "set_tags" -> Change.setTags(words[1], Map.of(words[2], words[3]));
      case "remove_tags" -> Change.removeTags(words[1], words[2]);
      case "increment" -> Change.increment(words[1], words[2], Long.parseLong(words[3]));
      default -> Change.delete(words[1]);
    };
  }

  /** Reads a few rows from each view, and now and then every row, which keeps the view open. */
  private static void read(Subscriber table, int size, int pauseMillis) throws Exception {
    var random = new Random();
    for (int round = 1; ; round++, Thread.sleep(pauseMillis)) {
      double t0 = now();
      try (View view = table.view()) {
        boolean whole = round % 150 == 0;
        IntStream picks =
            whole ? IntStream.range(0, size) : IntStream.of(round % 8, random.nextInt(8, size));
        var keys = Stream.concat(FIXED_KEYS.stream(), picks.mapToObj(i -> "u" + i)).toList();
        var rows = new ArrayList<String>();
        long digest = 0;
        for (String key : keys) {
          Row row = view.get(key);
          String tags = row == null ? "null" : json(row);
          rows.add("'" + key + "':" + tags);
          digest += row == null ? 0 : hash(key + tags);
        }
        String content =
            whole
                ? "'digest':" + digest + ",'count':" + view.rows()
                : "'rows':{" + String.join(",", rows) + "}";
        double asked = now();
        var staleness = view.staleness();
        emit(
            "'read','via':'view','t0':%s,'asked':%s,'version':%s,'position':%s,'staleness_ms':%s,"
                + "'says':'%s','snapshot_loads':%s,'repairs':%s,%s",
            t0,
            asked,
            view.version(),
            view.position(),
            staleness.known() ? staleness.millis() : null,
            table.status().health().state().name().toLowerCase(Locale.ROOT),
            table.status().snapshotLoads(),
            table.status().repairs(),
            content);
      } catch (NotReadyException e) {
        emit("'refusal','t0':%s,'error':'not_ready'", t0);
      }
    }
  }

  private static Optional<String> review(View staged) {
    if (!staged.get("build").tag("id").startsWith("vetoed")) {
      return Optional.empty();
    }
    emit("'veto','version':%s", staged.version());
    return Optional.of("the build asks for a veto");
  }

  @Override
  public void onChanges(long version, long position, List<Change> changes) {
    String keys = changes.stream().map(c -> new String(c.key(), UTF_8)).collect(joining(" "));
    emit("'heard','position':%s,'keys':'%s'", position, keys);
  }

  @Override
  public void onSwitch(long version, long position) {
    emit("'heard','position':%s", position);
  }

  @Override
  public void onGap() {
    emit("'heard','position':null");
  }

  private static String json(Row row) {
    return new TreeMap<>(row.tags().toMap())
        .entrySet().stream()
            .map(tag -> '"' + tag.getKey() + "\":\"" + tag.getValue() + '"')
            .collect(joining(",", "{", "}"));
  }

  private static long hash(String text) throws Exception {
    byte[] md5 = MessageDigest.getInstance("MD5").digest(text.getBytes(UTF_8));
    return new BigInteger(1, md5, 0, 5).longValue();
  }

  private static double now() {
    return System.nanoTime() / 1e9;
  }

  private static void emit(String format, Object... values) {
    String event = "{'kind':" + format.formatted(values) + SPEAKER.get() + ",'t1':" + now() + "}";
    System.out.println(event.replace('\'', '"'));
  }
}
