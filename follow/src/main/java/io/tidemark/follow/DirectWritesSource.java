package io.tidemark.follow;

import io.tidemark.api.write.Copy;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.Ticket;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A source of one record in the followed cluster, which stands for the writes with no source that
 * were made here. They reach that cluster only inside a build. With a source placed past them, its
 * log knows that it lacks something: it refuses a later build that does not hold them, and from
 * 0.4.0 a rollback that drops them.
 */
public record DirectWritesSource(Upstream upstream, Origins origins, String name) {
  /** Places it, unless that has been done. Null if there are no such writes. */
  public static @Nullable DirectWritesSource place(Upstream upstream, Origins origins) {
    JsonNode own = Replies.tree(origins.call(Call.get("/v1/seed")));
    long last = own.path("seed").path("last_direct_write").asLong();
    if (last == 0) {
      return null;
    }
    // A source is placed only once, so later writes need another.
    String name = Copy.MOVED + "%.8s-%s".formatted(own.path("log_id").asString(), last);
    var placing = Json.object("source", name, "after", -1, "through", 0, "changes", List.of());
    try {
      upstream.origins().call(Call.post("/v1/changes").json(Json.bytes(placing)));
    } catch (RefusedException e) {
      if (!e.code().equals("wrong_offset")) {
        throw e;
      }
    }
    return new DirectWritesSource(upstream, origins, name);
  }

  /** Whether a backup of this cluster names it, as that backup's stamp must. */
  public boolean isCopied() {
    return new Upstream(origins)
        .look().sources().stream().anyMatch(each -> each.name().equals(name));
  }

  /** Keeps {@code check} there from calling it silent. False without the role for that. */
  public boolean retire() {
    try {
      Ticket.once(upstream.origins(), Call.post("/v1/sources/retire").query("name", name));
      return true;
    } catch (RefusedException e) {
      if (e.status() != 403) {
        throw e;
      }
      return false;
    }
  }
}
