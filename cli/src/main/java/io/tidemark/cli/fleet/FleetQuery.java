package io.tidemark.cli.fleet;

import io.tidemark.api.status.TableList;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The flags and the request that {@code status} and {@code check} share. */
final class FleetQuery {
  @Option(
      names = "--max-version-age",
      paramLabel = "DURATION",
      description = "Warn when the live table is older than this. Default: 36h.")
  @Nullable Duration maxVersionAge;

  @Option(
      names = "--max-source-silence",
      paramLabel = "DURATION",
      description = "Warn when a source has not written for this long. Default: 5m.")
  @Nullable Duration maxSourceSilence;

  /** With no table named, it covers every table that the credentials allow. */
  JsonNode ask(ClusterOptions cluster, Origins origins, int worst)
      throws IOException, InterruptedException {
    Call call =
        Call.get("/v1/fleet")
            // The origins judge every table unless one is named, which Origins omits for this one.
            .query("table", cluster.tables().contains(TableName.DEFAULT) ? TableName.DEFAULT : null)
            .query("worst", worst)
            .query("max_version_age_ms", maxVersionAge == null ? null : maxVersionAge.toMillis())
            .query(
                "max_source_silence_ms",
                maxSourceSilence == null ? null : maxSourceSilence.toMillis())
            .patience(Duration.ofSeconds(2))
            .retryFor(Duration.ZERO);
    try {
      return ask(origins, call);
    } catch (RefusedException e) {
      if (!e.code().equals("forbidden") || !cluster.tables().isEmpty()) {
        throw e;
      }
      List<String> allowed = cluster.listTables().stream().map(TableList.Table::name).toList();
      return askAbout(allowed, cluster, call);
    }
  }

  /** For credentials that leave out the default table, which otherwise speaks for all. */
  private static JsonNode askAbout(List<String> tables, ClusterOptions cluster, Call call)
      throws IOException, InterruptedException {
    if (tables.isEmpty()) {
      throw new Failure("none of the tables that these credentials allow exists");
    }
    try (Origins origins = cluster.connect(new TableName(tables.getFirst()))) {
      JsonNode fleet = ask(origins, call.query("others", true));
      if (!fleet.path("tables").findValuesAsString("name").containsAll(tables)) {
        throw new Failure(
            "the origin did not judge all of %s: name one with --table"
                .formatted(String.join(", ", tables)));
      }
      return fleet;
    }
  }

  /** Prefers an origin that is in touch with a majority, since one that is cut off sees little. */
  private static JsonNode ask(Origins origins, Call call) throws InterruptedException {
    try {
      return Replies.tree(origins.call(call.query("current", true)));
    } catch (UnavailableException e) {
      return Replies.tree(firstAnswer(origins, call).orElseThrow(() -> e));
    }
  }

  /** Asks all at once, so as not to wait for the frozen ones a second time. */
  private static Optional<byte[]> firstAnswer(Origins origins, Call call)
      throws InterruptedException {
    List<Callable<byte[]>> asks =
        origins.urls().stream()
            .<Callable<byte[]>>map(url -> () -> origins.callAt(url, call))
            .toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return Optional.of(threads.invokeAny(asks));
    } catch (ExecutionException e) {
      return Optional.empty();
    }
  }
}
