package io.tidemark.rig.harder;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.roles.Pipeline;
import io.tidemark.rig.roles.Target;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.JsonLines;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The builds of placed tables, which several machines write and publish in parts. Each is cut
 * before the first change, so no machine needs the driver's record, and the servers roll a rewrite
 * forward over all the traffic.
 */
record Uploads(Plan plan, Timetable timetable) {
  static final Churn REWRITE = new Churn(1, 1, true);
  static final String SERVER_DIES = "server-dies";

  private static final int FILES = 8;
  private static final Duration NOTICE = Duration.ofSeconds(2);

  /** The driver's side. Returns once the version is accepted. */
  void publish(Tables.Table table, Churn churn, Pipeline pipeline) throws IOException {
    if (churn.equals(Churn.NONE)) {
      pipeline.cutEmptyLog();
    }
    awaitFiles(table, churn);
    timetable.set(id(table, churn), Instant.now().plus(NOTICE));
    long started = Event.now() + NOTICE.toNanos() / 1000;
    awaitAll(id(table, churn) + "-sent-");
    pipeline.publishedElsewhere(churn, started);
  }

  void awaitFiles(Tables.Table table, Churn churn) throws IOException {
    awaitAll(id(table, churn) + "-written-");
  }

  private void awaitAll(String event) throws IOException {
    for (int part = 0; part < plan.uploaders.size(); part++) {
      timetable.await(event + part, plan.patience);
    }
  }

  /** An uploader's side. Any other machine has nothing to do. */
  void runPartOf(String machine, Target cluster, Path work) {
    int part = plan.uploaders.indexOf(machine);
    if (part < 0) {
      return;
    }
    try {
      for (Tables.Table table : plan.tables.placed()) {
        upload(table, Churn.NONE, part, cluster, work);
      }
      upload(plan.tables.placed().getFirst(), REWRITE, part, cluster, work);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void upload(Tables.Table table, Churn churn, int part, Target cluster, Path work)
      throws IOException {
    String id = id(table, churn);
    int parts = plan.uploaders.size();
    Workload workload = table.workload();
    List<Path> files =
        JsonLines.writeShare(
            workload, key -> workload.initialRow(key, churn), work.resolve(id), FILES, part, parts);
    Duration limit = plan.patience.multipliedBy(2);
    timetable.await(Timetable.OPEN, limit);
    timetable.set(id + "-written-" + part, Instant.now());
    if (timetable.await(id, limit)) {
      var arguments = new ArrayList<>(List.of("publish", "--at", "0", "--id", id));
      arguments.add("--part=" + (part + 1) + "/" + parts);
      arguments.add("--expect-rows=" + workload.rows());
      files.forEach(file -> arguments.add(file.toString()));
      System.err.println(id + ": " + cluster.of(table.name()).command(arguments));
      timetable.set(id + "-sent-" + part, Instant.now());
    }
    for (Path file : files) {
      Files.delete(file);
    }
  }

  private static String id(Tables.Table table, Churn churn) {
    return table.name() + "-night-" + churn.night();
  }
}
