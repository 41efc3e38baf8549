package io.tidemark.follow;

import io.tidemark.api.erasure.BacklogScreens;
import io.tidemark.api.erasure.ErasureHistory;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.Withheld;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.write.Copy;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.table.TableFile;
import io.tidemark.formats.table.TableOptions;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.NamelessFile;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.Ticket;
import io.tidemark.transfer.backup.ErasureTransfer;
import io.tidemark.transfer.backup.Seeding;
import io.tidemark.transfer.backup.StateExport;
import io.tidemark.transfer.backup.TableAge;
import io.tidemark.transfer.upload.Upload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Publishes the followed cluster's tables here, each under an id that names its version there. */
record Tables(Upstream upstream, Origins origins, Consumer<String> progress) {
  private static final String SEED = Copy.SEED;
  private static final List<String> PLACES = List.of("the followed table's line");

  /** The refusals that a later try, with a later state, need not meet. */
  private static final Set<String> PASSING =
      Set.of(
          "too_many_queued",
          "too_many_holds",
          "no_room",
          "hold_expired",
          "version_moved",
          "source_missing",
          "source_started");

  static boolean passes(RefusedException refusal) {
    return PASSING.contains(refusal.code());
  }

  /**
   * Starts an empty cluster's log where the followed one stands, unless that has been done. Returns
   * the followed log's id.
   *
   * @param resumes whether this cluster had taken over before this follower started
   */
  UUID begin(boolean resumes) throws IOException {
    JsonNode seed = get("/v1/seed").path("seed");
    if (!seed.isObject()) {
      upstream.origins().choosingLog(true);
      FollowedState first = FollowedState.take(upstream);
      if (upstream.look().version() != first.version()) {
        first.releaseAt(upstream.origins());
        throw new UnavailableException(
            "the followed cluster is changing its version, and following begins once that is done",
            null);
      }
      first.releaseAt(upstream.origins());
      if (first.version() == 0) {
        progress.accept(
            "the followed cluster has no table yet under the name %s, so this one waits for its first"
                .formatted(upstream.origins().table()));
      }
      // All in one call, which neither a kill nor another follower can come between.
      Seeding.startRestore(origins, SEED, first.log(), first.version(), first.firstCursors());
      seed = get("/v1/seed").path("seed");
    } else if (!seed.path("id").asString().equals(SEED)) {
      throw new Failure(
          "only an empty cluster can begin to follow another, and this one was seeded");
    }
    UUID log = UUID.fromString(seed.path("former_log").asString());
    // Any one address may have passed to another cluster.
    upstream.origins().onlyLog(log);
    upstream.requireAnyOfItsLog();
    Call finish = Call.post("/v1/seed/finish").query("id", SEED).query("table_later", true);
    if (!seed.path("finished").asBoolean()) {
      copyErasures(log);
      origins.call(finish);
    } else if (resumes) {
      // This lets copies in again, so it must not act for a follower that is dead or cannot copy.
      Upstream.requireLog(log, upstream.look().log());
      Ticket.once(origins, finish);
    }
    return log;
  }

  /** Until it is, this cluster may list no sources. */
  boolean isSeeded() {
    return get("/v1/seed").path("seed").path("finished").asBoolean(false);
  }

  /** The list may be ahead of the seed: the copied log brings its last erasures again. */
  private void copyErasures(UUID log) throws IOException {
    if (upstream.cursors().cursors().lastErasure() != null) {
      ErasureList list = ErasureTransfer.fetch(upstream.origins(), log, null);
      Withheld withheld =
          list.erasureHistory().withheld().withoutNumbers().plus(BacklogScreens.of(list));
      ErasureTransfer.startRestore(origins, SEED, list.with(ErasureHistory.from(0, withheld)));
    }
  }

  /**
   * Publishes a table, unless the followed cluster has rolled it back, or another follower was
   * first. One that was merely replaced there is published, as builds may come faster than they are
   * copied.
   *
   * @param at the position here at which the copy stood at the state's position there
   * @param offsets null if the table holds every change up to that position
   */
  void publish(
      FollowedState state, long at, @Nullable Map<String, Long> offsets, DirectWrites direct)
      throws IOException {
    progress.accept(
        "copying version %d at position %d".formatted(state.version(), state.position()));
    List<String> identities = upstream.identities(upstream.look(), state.version());
    undoFirst(state);
    long ageMs = TableAge.millis(upstream.origins(), upstream.look().origin());
    long agedNanos = System.nanoTime();
    try (var file = new NamelessFile()) {
      if (identities.isEmpty() || !download(state, file.path())) {
        return;
      }
      if (direct.areOpen()) {
        requireSameRows(file.path(), at, direct.last());
      }
      Upstream.Look look = upstream.look();
      Upstream.requireLog(state.log(), look.log());
      state.place().require(upstream, look);
      if (look.version() < state.version()
          || (look.version() > state.version()
              && upstream.oldestRestoredSince(state.version()) < state.version())
          || !identities.equals(upstream.identities(look, state.version()))
          || Taken.read(origins).version() >= state.version()) {
        return;
      }
      ageMs += Duration.ofNanos(System.nanoTime() - agedNanos).toMillis();
      List<TableFile> table = List.of(TableFile.of(file.path(), TableFile.Format.JSONL));
      String id = Taken.id(state, identities.getFirst(), direct.areOpen() ? direct.settled() : at);
      upload(
          PublishRequest.trusted(id, at, offsets, PLACES, null, /* oneWave= */ false, ageMs)
              .following(state.version())
              .after(state.captured().reverts()),
          table);
    }
  }

  /**
   * A rollback there is first one here, which stops the bad build at once. Its table alone would
   * wait until that build had reached everyone.
   */
  private void undoFirst(FollowedState state) {
    long restored = upstream.rollbackOf(upstream.look(), state.version());
    Taken taken = Taken.read(origins);
    Long to = taken.numbers().get(restored);
    if (restored == 0
        || to == null
        || taken.served() == restored
        || taken.version() >= state.version()) {
      return;
    }
    Call rollback =
        Call.post("/v1/rollback")
            .query("to", to)
            .query("allow_misfits", true)
            .query("id", "undo-for-v" + state.version());
    try (var ticket = new Ticket(origins, rollback)) {
      while (ticket.call(rollback).path("building").asBoolean(false)) {
        progress.accept("rolling back to version " + to);
      }
    } catch (RefusedException e) {
      progress.accept("waiting for the table, as this cluster cannot roll back: " + e.getMessage());
    }
  }

  /** False if the followed cluster no longer has that state. */
  private boolean download(FollowedState state, Path file) throws IOException {
    try (StateExport export = StateExport.open(upstream.origins(), state.captured());
        var out = Files.newOutputStream(file)) {
      if (export != null) {
        export.rows().transferTo(out);
      }
      return export != null;
    }
  }

  private void upload(PublishRequest request, List<TableFile> table) throws IOException {
    try {
      new Upload(
              origins, Upload.NO_TIMEOUT, "The table is copied again unless it was saved", progress)
          .publish(request, table, TableOptions.DEFAULTS);
    } catch (Failure outcomeUnknown) {
      throw new IOException(outcomeUnknown.getMessage(), outcomeUnknown);
    } catch (RefusedException e) {
      if (passes(e)) {
        throw new IOException(e.getMessage(), e);
      } else if (!e.code().equals("not_newer") && !e.code().equals("replayed_records")) {
        throw e;
      }
    }
  }

  /**
   * Writes with no source that were made here, which a followed table may lack. They reach the
   * followed cluster only inside a build, and nothing shows which later tables have them. So a
   * table with equal rows settles none: only the operator does.
   *
   * @param last the position of the latest; 0 if there is none
   * @param settled the position through which the operator has settled them for that table
   */
  record DirectWrites(long last, long settled) {
    static final DirectWrites NONE = new DirectWrites(0, 0);

    boolean areOpen() {
      return last > settled;
    }
  }

  /** A rollback there, live or not, opens again those that were settled for a later table. */
  DirectWrites directWrites(Taken taken) {
    long last = get("/v1/seed").path("seed").path("last_direct_write").asLong(0);
    return last == 0
        ? DirectWrites.NONE
        : new DirectWrites(last, taken.settledAt(upstream.oldestRestoredSince(taken.version())));
  }

  /** A table that equals this cluster's drops nothing. */
  private void requireSameRows(Path table, long at, long direct) throws IOException {
    if (Taken.read(origins).served() == 0
        || !ExportedRows.in(table).digest().equals(ExportedRows.at(origins, at).digest())) {
      throw new Failure(
          "this cluster has taken writes with no source, the last at position %d, and the followed cluster's table differs from its own, so it may lack them. Make sure that it has them, or send them there, or give them up. Then run this once with --reload --drop-direct-writes --until-end"
              .formatted(direct));
    }
  }

  private JsonNode get(String path) {
    return Replies.tree(origins.call(Call.get(path)));
  }
}
