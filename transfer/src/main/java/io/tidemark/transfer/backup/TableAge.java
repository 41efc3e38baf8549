package io.tidemark.transfer.backup;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.transfer.Replies;
import java.net.URI;

/** A table keeps its age in another cluster, so that {@code check} there knows an old one. */
public final class TableAge {
  private TableAge() {}

  /** How long ago the live table of this origin was built. */
  public static long millis(Origins origins, URI origin) {
    Call fleet = Call.get("/v1/fleet").query("worst", 0);
    return Replies.tree(origins.callAt(origin, fleet)).path("version_age_ms").asLong(0);
  }
}
