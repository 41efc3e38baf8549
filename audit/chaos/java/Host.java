import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tidemark.client.Listener;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.client.watch.Watch;
import io.tidemark.client.watch.WatchEvent;
import io.tidemark.client.watch.WatchOptions;
import io.tidemark.core.Change;
import io.tidemark.store.NotHeldException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;

/**
 * An embedded subscriber. Each table has readers, a listener, a review, a whole watch and a slow
 * one with little memory.
 */
public final class Host {
  private static final int VETO_ROWS = 400;

  /**
   * Takes the origins, relays, name, zone, address, directory, number of this start, tables and
   * memory cap.
   */
  public static void main(String[] args) throws Exception {
    var builder =
        Subscriber.builder()
            .origins(args[0].split(","))
            .relays(args[1].split(","))
            .name(args[2])
            .zone(args[3])
            .listen(args[4])
            .directory(Path.of(args[5]))
            .tables(args[7].split(","));
    if (Long.parseLong(args[8]) > 0) {
      builder.memoryCapBytes(Long.parseLong(args[8]));
    }
    Recorder.credentials().ifPresent(builder::credentials);
    var tables = Arrays.stream(args[7].split(",")).map(table -> table.split(":")[0]).toList();
    UnaryOperator<String> who =
        table -> "'node':'%s','run':%s,'table':'%s'".formatted(args[2], args[6], table);
    for (String table : tables) {
      builder.listener(table, new Ears(who.apply(table)));
      builder.review(table, view -> review(who.apply(table), view));
    }
    Subscriber host = builder.start();
    for (String name : tables) {
      Subscriber table = host.table(name);
      String watcher = who.apply(name) + ",'via':'java-watch'";
      Reads.start(table, who.apply(name), "java");
      Recorder.repeat(
          watcher, 300, dice -> watch(table, watcher, name.equals("ids") ? "u1" : "", false, dice));
      Recorder.repeat(watcher, 300, dice -> watch(table, watcher, "u3", true, dice));
    }
    Thread.currentThread().join();
  }

  private static Optional<String> review(String who, View view) {
    boolean veto = false;
    for (int i = 0; i < VETO_ROWS && !veto; i++) {
      try {
        veto = view.get("veto" + i) != null;
      } catch (NotHeldException e) {
        // It is in another slice.
      }
    }
    if (ThreadLocalRandom.current().nextInt(5) == 0) {
      Recorder.pause(1500);
    }
    Recorder.add("review", who, "'version':%s,'veto':%s", view.version(), veto);
    return veto ? Optional.of("the build asks for it") : Optional.empty();
  }

  private static void watch(
      Subscriber table, String watcher, String prefix, boolean slow, Random dice) throws Exception {
    String who = "%s,'id':'%s','prefix':'%s'".formatted(watcher, dice.nextLong(), prefix);
    var options = WatchOptions.prefix(prefix);
    var events = new StringJoiner(",", "[", "]");
    try (Watch watch = table.watch(slow ? options.memoryBytes(200_000) : options)) {
      while (true) {
        switch (watch.take()) {
          case WatchEvent.Reset e -> events.add("'" + Recorder.text(e.reason()) + "'");
          case WatchEvent.Changed e ->
              events.add(
                  "['"
                      + e.keyText()
                      + "',"
                      + Recorder.row(e.before())
                      + ","
                      + Recorder.row(e.after())
                      + "]");
          case WatchEvent.Paused _ -> {}
          case WatchEvent.Synced e -> {
            String age =
                "'t0':%s,'stale':%s".formatted(Recorder.now(), Recorder.millis(e.staleness()));
            String fields = "%s,'version':%s,'position':%s,'time':%s,'events':%s";
            Recorder.add("synced", who, fields, age, e.version(), e.position(), e.time(), events);
            events = new StringJoiner(",", "[", "]");
            if (slow && dice.nextInt(60) == 0) {
              Recorder.pause(dice.nextInt(4000));
            }
          }
        }
      }
    }
  }

  private record Ears(String who) implements Listener {
    @Override
    public void onChanges(long version, long position, List<Change> changes) {
      String keys = changes.stream().map(c -> new String(c.key(), UTF_8)).collect(joining(" "));
      Recorder.add(
          "heard",
          who,
          "'what':'changes','version':%s,'position':%s,'keys':'%s'",
          version,
          position,
          keys);
    }

    @Override
    public void onSwitch(long version, long position) {
      Recorder.add("heard", who, "'what':'switch','version':%s,'position':%s", version, position);
    }

    @Override
    public void onGap() {
      Recorder.add("heard", who, "'what':'gap'");
    }

    @Override
    public void onDropped() {
      Recorder.add("heard", who, "'what':'dropped'");
    }
  }
}
