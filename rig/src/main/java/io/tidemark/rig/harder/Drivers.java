package io.tidemark.rig.harder;

import io.tidemark.api.status.TableList;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.net.tls.Credentials;
import io.tidemark.rig.fleet.Layout;
import io.tidemark.rig.fleet.Member.Kind;
import io.tidemark.rig.fleet.Member.Place;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.roles.Driver;
import io.tidemark.rig.roles.NodeApi;
import io.tidemark.rig.roles.Pipeline;
import io.tidemark.rig.roles.Stall;
import io.tidemark.rig.roles.Target;
import io.tidemark.rig.roles.Waits;
import io.tidemark.rig.workload.Churn;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** A driver for each table, and the script that they follow together. */
final class Drivers implements AutoCloseable {
  /** Time for every machine to read the timetable. */
  private static final Duration NOTICE = Duration.ofSeconds(3);

  /** A fault also delays the changes that were under way, and phases are whole seconds. */
  private static final Duration UNDER_WAY = Duration.ofSeconds(1);

  private static final Duration LAST_NOTICE = Duration.ofSeconds(10);

  private final Plan plan;
  private final Layout layout;
  private final List<Place> origins;
  private final Timetable timetable;
  private final Uploads uploads;
  private final Tables.Table large;
  private final Map<TableName, Driver> byTable = new LinkedHashMap<>();
  private final List<Recorder> recorders = new ArrayList<>();

  Drivers(Plan plan, Layout layout, List<Place> origins, Timetable timetable) {
    this.plan = plan;
    this.layout = layout;
    this.origins = origins;
    this.timetable = timetable;
    uploads = new Uploads(plan, timetable);
    large = plan.tables.all().getFirst();
  }

  /** Returns false if a {@link Stall} or a failed call ended the script early. */
  boolean run() throws IOException {
    try {
      create();
      load();
      refresh();
      lose(Stage.NO_RELAYS, "relays-back");
      awaitLeaderAtHome();
      lose(Stage.NO_LEADERS_REGION, "region-back");
      finish();
      return true;
    } catch (Stall | RefusedException | UnavailableException e) {
      System.err.println("gave up: " + e.getMessage());
      return false;
    } finally {
      timetable.set(Stage.END, Instant.now().plus(LAST_NOTICE));
    }
  }

  private void create() throws IOException {
    Target target = layout.target(origins);
    try (var cluster = new Origins(target.urls(), target.credentials())) {
      cluster.call(creation(Timetable.TABLE).query("builds", false));
      timetable.set(Timetable.OPEN, Instant.now());
      awaitTableServers();
      for (Tables.Table table : plan.tables.all()) {
        TableName name = table.name();
        if (!name.isDefault()) {
          cluster.call(creation(name).query("placed", table.placed()));
        }
        var settings =
            new Driver.Settings(
                table.workload(),
                table.rate(),
                plan.hosts,
                plan.mayLose,
                0,
                layout.work().resolve("build-" + name),
                plan.patience);
        recorders.add(
            new Recorder(
                Recorder.folderOf(table.equals(large) ? TableName.DEFAULT : name, layout.traces()),
                "driver",
                "driver"));
        byTable.put(name, new Driver(settings, target.of(name), recorders.getLast()));
      }
    }
  }

  /** Or the first to answer would be given every group, and then have to hand most on. */
  private void awaitTableServers() throws IOException {
    List<Place> servers =
        plan.places(layout).stream().filter(it -> it.kind() == Kind.TABLE_SERVER).toList();
    Target target = layout.target(servers);
    for (String url : target.urls()) {
      try (var api = new NodeApi(url, target.credentials())) {
        if (!Waits.until(plan.patience, api::ready)) {
          throw new IOException("the table server at " + url + " did not get ready");
        }
      }
    }
  }

  private Call creation(TableName name) {
    return Call.post(TableList.PATH + "/" + name)
        .query("id", UUID.randomUUID())
        .retryFor(plan.patience);
  }

  /**
   * Traffic begins once all is loaded, or hosts that share cores would take minutes to catch up.
   */
  private void load() throws IOException {
    phase("load");
    awaitLeaderAtHome();
    of(Tables.QUIET).atRandom(true);
    for (Tables.Table table : plan.tables.placed()) {
      phase("load-" + table.name());
      uploads.publish(table, Churn.NONE, of(table.name()).pipeline());
    }
    Together.each(
        plan.tables.all().stream(),
        table -> {
          Driver driver = of(table.name());
          driver.awaitJoined();
          if (!table.placed()) {
            driver.pipeline().cutEmptyLog();
            driver.pipeline().build(0, false);
            driver.pipeline().publish(false);
          }
          driver.pipeline().awaitLive();
        });
    level();
    Together.each(byTable.values().stream(), Driver::startTraffic);
    phase("warm-up");
    Waits.sleep(plan.steady);
    awaitLeaderAtHome();
    phase("steady");
    Waits.sleep(plan.steady);
  }

  /** Building has a phase of its own, as it takes the writers' processor. */
  private void refresh() throws IOException {
    Pipeline small = of(Tables.IDS).pipeline();
    Pipeline whole = of(large.name()).pipeline();
    phase("build");
    if (large.placed()) {
      uploads.awaitFiles(large, Uploads.REWRITE);
      phase(Stage.REWRITE.word());
      timetable.set(Uploads.SERVER_DIES, Instant.now().plus(plan.serverDiesAfter));
      uploads.publish(large, Uploads.REWRITE, whole);
    } else {
      small.build(0.01, false, true);
      whole.build(1, true);
      Waits.sleep(UNDER_WAY);
      phase(Stage.REWRITE.word());
      small.publish(false);
      whole.publish(false);
    }
    timetable.set(Stage.REWRITE, Instant.now().plus(NOTICE));
    Waits.sleep(NOTICE.multipliedBy(3));
    level();
    phase("steady");
    Waits.sleep(plan.steady);
  }

  private void lose(Stage stage, String afterwards) {
    Instant due = Instant.now().plus(NOTICE);
    timetable.set(stage, due);
    Waits.sleep(Duration.between(Instant.now(), due.minus(UNDER_WAY)));
    phase(stage.word());
    Waits.sleep(Plan.OUTAGE.plus(UNDER_WAY));
    phase(afterwards);
    Waits.sleep(plan.steady);
    level();
  }

  private void awaitLeaderAtHome() throws IOException {
    Target home =
        layout.target(origins.stream().filter(it -> Plan.isIn(Plan.HOME, it.name())).toList());
    Credentials credentials = home.credentials();
    List<NodeApi> apis = home.urls().stream().map(url -> new NodeApi(url, credentials)).toList();
    try {
      if (!Waits.until(plan.patience, () -> apis.stream().anyMatch(NodeApi::leads))) {
        throw of(large.name()).ledger().stall("no preferred origin took the lead");
      }
    } finally {
      apis.forEach(NodeApi::close);
    }
  }

  /** A slice may lack the row that marks its table's end, so the quiet table's stands for all. */
  private void finish() {
    Driver quiet = of(Tables.QUIET);
    phase("ending");
    Together.each(
        byTable.values().stream().filter(driver -> !driver.equals(quiet)),
        driver -> {
          driver.finish();
          driver.awaitLevel();
        });
    quiet.finish();
  }

  private void phase(String name) {
    System.err.printf("%4d s  %s%n", of(large.name()).elapsed().toSeconds(), name);
    byTable.values().forEach(driver -> driver.phase(name));
  }

  /** The tables wait for stragglers side by side, but do not ask for their lists all at once. */
  private void level() {
    List<Driver> all = List.copyOf(byTable.values());
    Together.each(
        all.stream(),
        driver -> {
          Waits.sleep(Duration.ofMillis(plan.hosts / 4).multipliedBy(all.indexOf(driver)));
          driver.awaitLevel();
        });
  }

  private Driver of(TableName table) {
    return Objects.requireNonNull(byTable.get(table));
  }

  @Override
  public void close() throws IOException {
    // The writers go first, so that what they still save is recorded.
    byTable.values().forEach(Driver::close);
    for (Recorder recorder : recorders) {
      recorder.close();
    }
  }
}
