package io.tidemark.transfer.backup;

import io.tidemark.api.seed.CapturedState;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Catalog;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.WholeLines;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A captured state and exactly its rows, on their way from an origin or a subscriber.
 *
 * @param rows JSON Lines. Reading them throws if any is missing
 */
public record StateExport(CapturedState state, InputStream rows, Reply reply) implements Closeable {
  /** An origin may first have to sort hours of log, and a subscriber to rebuild its table. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** The live version at the head of the log. */
  public static CapturedState head(Origins origins) {
    JsonNode head = Replies.tree(origins.call(Call.get("/v1/cursors")));
    if (!head.has("version")) {
      // It would read as a table that has no version, and so no rows.
      throw new Failure(
          "the origins run a release before 0.4.0: back them up with the command of their own release");
    }
    return Replies.as(CapturedState.class, head);
  }

  /** Null if the origins have since gone on to another version, or to a later snapshot. */
  public static @Nullable StateExport open(Origins origins, CapturedState state)
      throws IOException {
    Call export =
        WholeLines.counted(Call.get("/v1/export"))
            .query("copy", true)
            .query("log_id", state.logId())
            .query("at", state.position())
            .query("chain", state.chain())
            .patience(PATIENCE);
    Reply reply;
    try {
      reply = origins.open(export);
    } catch (RefusedException e) {
      return switch (e.code()) {
        case "state_gone" -> null;
        case "another_log" ->
            throw new Failure("the origins do not all have one log: check their addresses", e);
        default -> throw e;
      };
    }
    if (!Long.toString(state.version()).equals(reply.header("Tidemark-Version"))) {
      reply.close();
      return null;
    }
    return new StateExport(state, WholeLines.of(reply), reply);
  }

  /** Those that the origins have enabled. */
  public static List<String> features(Origins origins) {
    return Catalog.fromBytesOrTree(origins.call(Call.get("/v1/catalog"))).features();
  }

  public static List<String> featuresOfSubscriber(Origins node) {
    JsonNode status = Replies.tree(node.call(Call.get("/v1/status")));
    return status.path("features").valueStream().map(JsonNode::asString).toList();
  }

  /** The state that a subscriber serves. */
  public static StateExport ofSubscriber(Origins node, Consumer<String> progress)
      throws IOException {
    Call dump = Call.get("/v1/dump").query("cursors", true);
    // After a disaster it may be rebuilding from its disk. One that does not answer is not awaited.
    if (!Replies.tree(node.call(Call.get("/v1/status"))).path("ready").asBoolean(true)) {
      progress.accept("waiting for the subscriber to be ready");
      dump = dump.retryFor(PATIENCE);
    }
    Reply reply = node.open(dump);
    try {
      var lines = new BufferedInputStream(reply.body());
      JsonNode header = Replies.tree(firstLine(lines));
      return new StateExport(
          Replies.as(CapturedState.class, header),
          WholeLines.exactly(header.path("rows").asLong(), lines),
          reply);
    } catch (IOException | RuntimeException e) {
      reply.close();
      throw e;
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

  @Override
  public void close() {
    reply.close();
  }
}
