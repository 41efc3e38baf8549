package io.tidemark.cli.backup;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Copy;
import io.tidemark.cli.Failure;
import io.tidemark.cli.Replies;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.MalformedException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Takes the list of erased keys from one cluster, and gives it to another that is being seeded. */
public final class ErasureTransfer {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration RETRY = Duration.ofSeconds(30);

  private ErasureTransfer() {}

  /** The list at these cursors or later. A standby's says how far it has the followed log's. */
  static ErasureList forBackup(Origins origins, LogCursors head) throws IOException {
    ErasureList list = fetch(origins, head.logId(), head.cursors().position());
    JsonNode seed = Replies.tree(origins.call(Call.get("/v1/seed"))).path("seed");
    if (!seed.path("id").asString("").equals(Seeding.FOLLOW)
        || !seed.path("finished").asBoolean()) {
      return list;
    }
    return head.cursors().sources().stream()
        .filter(source -> source.name().equals(Copy.SOURCE))
        .findAny()
        .map(copy ->
            list.following(
                new ErasureList.Followed(UUID.fromString(copy.identity()), copy.offset())))
        .orElse(list);
  }

  /**
   * The list at a position or a later one.
   *
   * @param position null for the head
   */
  public static ErasureList fetch(Origins origins, UUID log, @Nullable Long position)
      throws IOException {
    Call call = Call.get("/v1/erasures").query("at", position).patience(PATIENCE);
    try (Reply reply = origins.open(call)) {
      ErasureList list = ErasureList.read(reply.body());
      if (!list.logId().equals(log)) {
        throw new Failure("the origins do not all have one log: check their addresses");
      }
      return list;
    } catch (MalformedException e) {
      throw new IOException(e.getMessage(), e); // It was cut off on its way.
    }
  }

  /** The seed's table loses the rows of the keys that were erased after the list's own position. */
  public static void sow(Origins origins, String id, ErasureList list) throws IOException {
    var bytes = new ByteArrayOutputStream();
    list.writeTo(bytes);
    origins.call(
        Call.post("/v1/seed/erasures")
            .query("id", id)
            .body(Call.BINARY, bytes.toByteArray())
            .patience(PATIENCE)
            .retryFor(RETRY));
  }
}
