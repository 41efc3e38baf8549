package io.tidemark.cli.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Failures;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    description = {
      "Print a subscriber's rows, and then each row that changes, before and after.",
      "It prints JSON Lines until it is stopped. With --json, that includes the `synced` lines that follow no change."
    },
    footer = {
      "",
      "Examples:",
      "  tidemark watch --subscriber http://127.0.0.1:7422 --table campaigns",
      "  tidemark watch --subscriber http://127.0.0.1:7422 --prefix user-17 --changes-only"
    })
public final class WatchCommand extends Action {
  /** A subscriber says nothing while it searches a large table. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final String SYNCED = "{\"event\":\"synced\"";

  @Mixin ClusterOptions cluster;

  @Option(
      names = "--subscriber",
      paramLabel = "NAME|URL",
      description = "The subscriber to watch. Default: a live one that holds the whole table.")
  @Nullable String subscriber;

  @Option(names = "--prefix", paramLabel = "P", description = "Only rows whose keys start with P.")
  @Nullable String prefix;

  @Option(names = "--base64", description = "P is in Base64, for bytes that are not text.")
  boolean base64;

  @Option(names = "--changes-only", description = "Leave out the rows that exist at the start.")
  boolean changesOnly;

  @Option(
      names = "--until",
      paramLabel = "POSITION",
      description = "Exit once the rows printed include this position. With 0, print one state.")
  @Nullable Long until;

  @Override
  public Integer call() throws IOException {
    Call call =
        Call.get("/v1/watch")
            .query(base64 ? "prefix_base64" : "prefix", prefix)
            .query("changes_only", changesOnly)
            .patience(PATIENCE)
            .retryFor(Duration.ZERO);
    String url = subscriber == null ? chooseSubscriber() : subscriber;
    try (Origins node = cluster.connectToSubscriber(url, cluster.table());
        Reply reply = node.open(call)) {
      return print(new BufferedReader(new InputStreamReader(reply.body(), UTF_8), 1 << 18));
    }
  }

  private String chooseSubscriber() throws IOException {
    for (JsonNode host : cluster.ask(Call.get("/v1/fleet")).path("subscribers")) {
      String url = host.path("http").asString("");
      if (host.path("state").asString().equals("live")
          && !url.isEmpty()
          && !host.hasNonNull("slice")) {
        progress("watching " + host.path("name").asString() + " at " + url);
        return url;
      }
    }
    throw new Failure(
        "no live subscriber with an HTTP port holds the whole table: give --subscriber URL");
  }

  private int print(BufferedReader lines) {
    boolean news = false;
    try {
      for (String line; (line = lines.readLine()) != null; ) {
        boolean synced = line.startsWith(SYNCED);
        if (!synced || news || json()) {
          out().append(json() ? line : Text.printable(line)).append('\n');
        }
        news = !synced;
        if ((synced || !lines.ready()) && out().checkError()) {
          throw new Failure("standard output is closed or full");
        }
        if (synced
            && until != null
            && Replies.tree(line.getBytes(UTF_8)).path("position").asLong() >= until) {
          return 0;
        } else if (line.startsWith("{\"event\":\"error\"")) {
          throw new Failure(Replies.tree(line.getBytes(UTF_8)).path("message").asString());
        }
      }
      throw new EOFException("its answer ended");
    } catch (IOException e) {
      throw new Failure(
          "lost the subscriber (" + Failures.describe(e) + "): run the command again", e);
    } finally {
      out().flush();
    }
  }
}
