package io.tidemark.follow;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.Copy;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Cursors;
import io.tidemark.formats.Json;
import io.tidemark.load.FeedProof;
import io.tidemark.load.FileNotes;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Tells the followed cluster how far files have been followed here. Their lines come to it with a
 * table, so a writer that goes on there must not save them again.
 */
public record PlacesBack(Upstream upstream, Origins origins, boolean allowDoubles) {
  /**
   * Returns bookmarks for a copy to bring here. They make the files the followed cluster's again,
   * so that no place is sent twice.
   */
  public List<Cursors.Bookmark> send() {
    var sent = new ArrayList<Cursors.Bookmark>();
    LogCursors head = new Upstream(origins).cursors();
    List<String> feeds =
        new Upstream(origins).feeds().stream().map(feed -> feed.path("name").asString()).toList();
    for (Cursors.Bookmark listed : head.cursors().bookmarks()) {
      if (Copy.isPlace(listed)) {
        Bookmark here = FarBookmark.read(origins, listed.name());
        String note = here.place();
        if (note != null && !here.restored()) {
          String there = move(listed.name(), note);
          sent.add(new Cursors.Bookmark(listed.name(), here.seq() + 2, there));
        }
        feeds.stream().filter(feed -> FeedProof.isOf(feed, listed.name())).forEach(this::moveFeed);
      }
    }
    return sent;
  }

  /** A file's feed goes with its place, or staleness here would grow until its writer came back. */
  private void moveFeed(String feed) {

    byte[] declared = Json.bytes(Json.object("feed", feed, "ends", Map.of(feed, -1)));
    upstream.origins().call(Call.post("/v1/feeds/proof").json(declared));
    try {
      Ticket.once(origins, Call.post("/v1/sources/retire").query("name", feed));
    } catch (RefusedException e) {
      if (!e.code().equals("no_such_source")) { // A retry finds it gone.
        throw e;
      }
    }
  }

  /** Returns the note that the followed cluster then has. */
  private String move(String name, String note) {
    var there = new FarBookmark(upstream, name);
    boolean past = !there.note().isEmpty() && FileNotes.isPast(there.note(), note);
    if (past && !allowDoubles) {
      throw new Failure(
          "the followed cluster has gone on with a file (bookmark %s) before it knew which lines were saved here. This cluster's table can hold those twice: do not publish it there. To go on, and mend those rows yourself, add --allow-doubled-lines"
              .formatted(name));
    }
    String told = upstream.look().isRelease3() ? FileNotes.forRelease3(note) : note;
    String agreed = past ? there.note() : told;
    // Or a running follower would take the move there for a writer's.
    new FarBookmark(new Upstream(origins), name).handOver(agreed);
    if (!past) {
      there.move(agreed, List.of());
    }
    return agreed;
  }
}
