package io.tidemark.cli.fleet;

import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.transfer.Ticket;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Go back to an earlier table, as a new version that keeps every change since.",
    footer = {
      "",
      "Examples:",
      "  tidemark rollback --wait",
      "  tidemark rollback --to 41 --one-wave"
    })
public final class RollbackCommand extends Action {

  @Mixin ClusterOptions cluster;

  @Option(
      names = "--to",
      paramLabel = "V",
      description =
          "The version to restore. Default: the live one if a later one was published, or else"
              + " the one before it. After a rollback there is none.")
  @Nullable Long to;

  @Option(
      names = "--undo-reverts",
      description = "Go back past a build even though that brings back reverted changes.")
  boolean undoReverts;

  @Option(
      names = "--allow-misfits",
      description = "Go back even though later changes do not fit some of that table's rows.")
  boolean allowMisfits;

  @Option(names = "--one-wave", description = "Switch the whole fleet at once, without canaries.")
  boolean oneWave;

  @Option(
      names = "--wait",
      description = "Return once every subscriber that is in touch serves it.")
  boolean await;

  @Option(names = "--timeout", paramLabel = "DURATION", description = "For --wait. Default: 1h.")
  Duration timeout = Duration.ofHours(1);

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (to != null && to < 1) {
      throw usage("--to takes a version's number: see 'tidemark versions'");
    }
    try (Origins origins = cluster.connect()) {
      JsonNode answer = rollBack(origins);
      long version = answer.path("version").asLong();
      if (await) {
        RolloutWait.await(origins, version, answer.path("id").asString(), timeout, this::progress);
      }
      return result(
          answer, "Version %d restores version %s.".formatted(version, answer.path("rollback_of")));
    }
  }

  private JsonNode rollBack(Origins origins) {
    UUID id = UUID.randomUUID();
    try (var ticket = new Ticket(origins, call(id, to))) {
      Long target = to;
      boolean told = false;
      for (int failures = 0; ; ) {
        try {
          JsonNode answer = ticket.call(call(id, target));
          if (answer.has("version")) {
            return answer;
          } else if (!told) {
            progress(
                "rolling the earlier table forward: leave this running until it has a version");
            told = true;
          }
          // Another origin may get the call, and must not work the default out anew.
          target = answer.path("rollback_of").asLong();
        } catch (RefusedException e) {
          List<URI> urls = origins.urls();
          if (!e.code().equals("rollback_failed") || failures == urls.size() || urls.size() == 1) {
            throw e;
          }
          progress("starting again, after an origin said: " + e.getMessage());
          origins.prefer(urls.get(++failures % urls.size()).toString());
        }
      }
    }
  }

  private Call call(UUID id, @Nullable Long target) {
    return Call.post("/v1/rollback")
        .query("id", id)
        .query("to", target)
        .query("undo_reverts", undoReverts ? true : null)
        .query("allow_misfits", allowMisfits ? true : null)
        .query("one_wave", oneWave ? true : null)
        .patience(Duration.ofSeconds(10))
        .retryFor(Duration.ofSeconds(30));
  }
}
