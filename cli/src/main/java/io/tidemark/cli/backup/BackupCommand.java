package io.tidemark.cli.backup;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.seed.LogCursors;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Cursors;
import io.tidemark.core.Failures;
import io.tidemark.core.Holders;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Grant;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.WholeLines;
import io.tidemark.transfer.backup.Backup;
import io.tidemark.transfer.backup.BackupFolder;
import io.tidemark.transfer.backup.ErasureTransfer;
import io.tidemark.transfer.backup.TableAge;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Writes one exact state to a folder, from the origins or from a subscriber. */
@Command(
    description = "Write one exact state to a folder, with its sources and named writers.",
    footer = {
      "",
      "Examples:",
      "  tidemark backup --to /backups/2027-01-05",
      "  tidemark backup --to /backups/rescue --subscriber http://bidder-17:7422"
    })
public final class BackupCommand extends Action {
  private static final int ATTEMPTS = 3;

  /** An origin may first have to sort hours of log, and says nothing meanwhile. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  @Mixin ClusterOptions cluster;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty folder. Only its owner can read the backup.")
  Path to;

  @Option(
      names = "--subscriber",
      paramLabel = "URL",
      description = "Take this subscriber's table, which needs no origin.")
  @Nullable String subscriber;

  @Option(
      names = "--only-erasures",
      description = "Take only the list of erased keys, for `restore --erasures`.")
  boolean onlyErasures;

  private Integer takeErasures() throws IOException {
    if (subscriber != null) {
      throw usage("only the origins have the list of erased keys: leave out --subscriber");
    }
    try (Origins origins = cluster.connect()) {
      var folder = new BackupFolder(to);
      ErasureList list = ErasureTransfer.forBackup(origins, head(origins));
      folder.writeErasures(list);
      return result(
          Json.object(
              "log_id",
              list.logId().toString(),
              "position",
              list.position(),
              "erasures",
              list.size()),
          "Wrote %s, %d erased keys at position %d."
              .formatted(Text.printable(to.toString()), list.size(), list.position()));
    }
  }

  @Override
  public Integer call() throws IOException {
    if (onlyErasures) {
      return takeErasures();
    }
    try (Origins node =
        subscriber == null
            ? cluster.connect()
            : new Origins(List.of(subscriber), cluster.credentials(), Set.of(Grant.SUBSCRIBER))) {
      Backup backup = take(node, new BackupFolder(to));
      return result(
          backup.fields(),
          "Wrote " + Text.printable(to.toString()) + ", " + backup.summary() + ".");
    }
  }

  private Backup take(Origins node, BackupFolder folder) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        Backup backup = subscriber == null ? fromOrigins(node, folder) : fromDump(node, folder);
        folder.finish(backup);
        return backup;
      } catch (IOException | RuntimeException e) {
        folder.discard();
        // A snapshot that was cut between the two calls lies past the cursors' position.
        boolean mayPass =
            e instanceof IOException
                || (e instanceof RefusedException refusal && refusal.code().equals("state_gone"));
        if (!mayPass || attempt == ATTEMPTS) {
          throw e;
        }
        progress("starting again, after " + Failures.describe(e));
      }
    }
  }

  private static LogCursors head(Origins origins) {
    return Replies.as(LogCursors.class, Replies.tree(origins.call(Call.get("/v1/cursors"))));
  }

  /** A commit changes these with no batch, so the position and the chain do not show it. */
  private static Map<String, Holders> starts(LogCursors head) {
    return head.cursors().sources().stream()
        .filter(source -> source.holders().since() > 0)
        .collect(Collectors.toMap(Cursors.Source::name, Cursors.Source::holders));
  }

  private static Backup fromOrigins(Origins origins, BackupFolder folder) throws IOException {
    LogCursors head = head(origins);
    Integer erased = null;
    if (head.cursors().lastErasure() != null) {
      ErasureList list = ErasureTransfer.forBackup(origins, head);
      folder.writeErasures(list);
      erased = list.size();
    }
    Call export =
        WholeLines.counted(Call.get("/v1/export"))
            .query("at", head.cursors().position())
            .query("chain", head.chain())
            .patience(PATIENCE);
    try (Reply reply = origins.open(export)) {
      // Asked of the origin that sends the rows, in case the addresses lead to two clusters.
      JsonNode own = Replies.tree(origins.callAt(reply.server(), Call.get("/v1/seed")));
      if (!own.path("log_id").asString().equals(head.logId().toString())) {
        throw new Failure("the origins do not all have one log: check --origin");
      }
      if (!starts(head).equals(starts(head(origins)))) {
        throw new IOException("a version was committed as the backup began");
      }
      long version = Long.parseLong(Objects.requireNonNull(reply.header("Tidemark-Version")));
      long builtNanos = System.nanoTime() - 1_000_000 * TableAge.millis(origins, reply.server());
      long rows = folder.writeRows(WholeLines.of(reply));
      return describe(
          head, version, rows, erased, (System.nanoTime() - builtNanos) / 1_000_000, reply);
    }
  }

  private Backup fromDump(Origins node, BackupFolder folder) throws IOException {
    Call dump = Call.get("/v1/dump").query("cursors", true);
    // After a disaster it may be rebuilding from its disk. One that does not answer is not awaited.
    if (!Replies.tree(node.call(Call.get("/v1/status"))).path("ready").asBoolean(true)) {
      progress("waiting for the subscriber to be ready");
      dump = dump.retryFor(PATIENCE);
    }
    try (Reply reply = node.open(dump)) {
      var lines = new BufferedInputStream(reply.body());
      JsonNode header = Replies.tree(firstLine(lines));
      long rows = folder.writeRows(WholeLines.exactly(header.path("rows").asLong(), lines));
      var at = Replies.as(LogCursors.class, header);
      Long built = at.cursors().builtMillis();
      return describe(
          at,
          header.path("version").asLong(),
          rows,
          null,
          built == null ? null : Math.max(0, System.currentTimeMillis() - built),
          reply);
    }
  }

  private static byte[] firstLine(InputStream in) throws IOException {
    var line = new ByteArrayOutputStream();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException("the dump ended in its first line");
      }
      line.write(next);
    }
    return line.toByteArray();
  }

  private static Backup describe(
      LogCursors at,
      long version,
      long rows,
      @Nullable Integer erased,
      @Nullable Long ageMs,
      Reply reply) {
    return new Backup(
        Backup.FORMAT,
        at.logId(),
        version,
        at.cursors().position(),
        rows,
        Instant.now().toString(),
        reply.server().toString(),
        at.cursors(),
        erased,
        ageMs);
  }
}
