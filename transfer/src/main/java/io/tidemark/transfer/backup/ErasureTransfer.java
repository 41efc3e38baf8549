package io.tidemark.transfer.backup;

import io.tidemark.api.erasure.ErasureEvent;
import io.tidemark.api.erasure.ErasureHistory;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.Screen;
import io.tidemark.api.erasure.Withheld;
import io.tidemark.api.seed.CapturedState;
import io.tidemark.api.write.Copy;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.BatchId;
import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.core.source.Cursors;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Takes the list of erased keys from one cluster, and gives it to another that is being seeded. */
public final class ErasureTransfer {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration RETRY = Duration.ofSeconds(30);

  private ErasureTransfer() {}

  /**
   * The list at these cursors or later, with where the sources then stood. A standby's says how far
   * it has the followed log's.
   */
  public static ErasureList forBackup(Origins origins, CapturedState head) throws IOException {
    ErasureList list = fetch(origins, head.logId(), head.position());
    Cursors later = StateExport.head(origins).cursors();
    var offsets = new HashMap<String, Long>();
    later.sources().forEach(source -> offsets.put(source.name(), source.offset()));
    offsets.remove(Copy.SOURCE);
    offsets.put("", list.position());
    later.writers().forEach(writer -> offsets.put(Screen.ofWriter(writer.name()), writer.seq()));
    JsonNode seed = get(origins, "/v1/seed").path("seed");
    Cursors.Source copy =
        head.cursors().sources().stream()
            .filter(source -> source.name().equals(Copy.SOURCE))
            .findAny()
            .orElse(null);
    ErasureHistory erasureHistory = list.erasureHistory();
    List<Epoch> epochs = before(list.position(), later.epochs());
    if (copy == null
        || !seed.path("id").asString("").equals(Copy.SEED)
        || !seed.path("finished").asBoolean()) {
      return list.with(
          new ErasureHistory(
              erasureHistory.since(),
              erasureHistory.events(),
              erasureHistory.watches(),
              null,
              offsets,
              erasureHistory.withheld(),
              epochs,
              List.of(),
              restored(seed)));
    }
    // The log does not say which of the erasures up to there were copied.
    long direct = seed.path("last_direct_erasure").asLong(0);
    List<ErasureEvent> events =
        erasureHistory.events().stream()
            .map(one -> one.after() < direct ? one.notCopied() : one)
            .toList();
    return list.following(new ErasureList.Followed(UUID.fromString(copy.identity()), copy.offset()))
        .with(
            new ErasureHistory(
                erasureHistory.since(),
                events,
                erasureHistory.watches(),
                seeded(head, seed),
                offsets,
                erasureHistory.withheld(),
                epochs,
                before(
                    copy.offset(),
                    List.of(Replies.as(Epoch[].class, seed.path("former_epochs"))))));
  }

  /**
   * A seed's list can be ahead of its position, but a standby that has a table has copied those
   * erasures again.
   */
  private static @Nullable ErasureEvent seeded(CapturedState head, JsonNode seed) {
    return head.version() == CapturedState.NO_VERSION
        ? null
        : new ErasureEvent(0, 0, 0, new BatchId(0, 0), seed.path("former_position").asLong());
  }

  /** Null unless the table began with the rows of a backup. */
  private static @Nullable HeldState restored(JsonNode seed) {
    String id = seed.path("id").asString(Copy.SEED);
    if (id.equals(Copy.SEED) || id.startsWith(ErasureList.SEED_PREFIX)) {
      return null;
    }
    long position = seed.path("former_position").asLong();
    List<Epoch> epochs = List.of(Replies.as(Epoch[].class, seed.path("former_epochs")));
    return new HeldState(
        UUID.fromString(seed.path("former_log").asString()),
        EpochHistory.ofChange(epochs, position),
        seed.path("former_version").asLong(),
        position);
  }

  private static List<Epoch> before(long position, List<Epoch> epochs) {
    return epochs.stream().filter(epoch -> epoch.after() < position).toList();
  }

  private static JsonNode get(Origins origins, String path) {
    return Replies.tree(origins.call(Call.get(path)));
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
  public static void startRestore(Origins origins, String id, ErasureList list) throws IOException {
    send(origins, Call.post("/v1/seed/erasures").query("id", id), list);
  }

  /** The list of a backup from before any erasure. */
  public static ErasureList emptyAt(Backup backup) {
    List<Epoch> epochs = before(backup.position(), backup.cursors().epochs());
    return ErasureList.empty(backup.logId())
        .with(List.of(), backup.position())
        .with(
            new ErasureHistory(
                0, List.of(), List.of(), null, Map.of(), Withheld.NONE, epochs, List.of()));
  }

  /** Has the origins rebuild their own list from this earlier one, if they have lost theirs. */
  public static JsonNode repair(Origins origins, ErasureList list) throws IOException {
    return Replies.tree(send(origins, Call.post("/v1/erasures"), list));
  }

  private static byte[] send(Origins origins, Call call, ErasureList list) throws IOException {
    var bytes = new ByteArrayOutputStream();
    list.writeTo(bytes);
    return origins.call(
        call.body(Call.BINARY, bytes.toByteArray()).patience(PATIENCE).retryFor(RETRY));
  }
}
