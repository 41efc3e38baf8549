package io.tidemark.follow;

import io.tidemark.api.status.WriterList;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Catalog;
import io.tidemark.core.Features;
import io.tidemark.core.Restriction;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.Ticket;
import io.tidemark.transfer.backup.Seeding;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Tells this cluster what the followed one's catalog says: its restrictions, and which features it
 * has enabled. This one enables no others, as it must be able to serve that cluster's subscribers.
 * For one thread.
 */
final class FeatureWord {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Upstream upstream;
  private final Origins origins;
  private final Consumer<String> progress;
  private long dueNanos = System.nanoTime();
  private List<String> given = List.of();
  private boolean refused;

  FeatureWord(Upstream upstream, Origins origins, Consumer<String> progress) {
    this.progress = progress;
    this.upstream = upstream;
    this.origins = origins;
  }

  /** Refuses a cluster that enabled a feature before it could know whose nodes it is to serve. */
  void requireNoneAhead() {
    JsonNode there = features(upstream.origins());
    for (JsonNode here : features(origins)) {
      JsonNode name = here.path("name");
      if (here.path("enabled").asBoolean()
          && there
              .valueStream()
              .noneMatch(its -> its.path("name").equals(name) && its.path("lacked_by").isEmpty())) {
        throw new Failure(
            "this cluster has enabled the feature %s, which nodes of the followed one lack, so it could not take them over. Upgrade them first, or start this cluster again on empty folders with --await-restore"
                .formatted(name.asString()));
      }
    }
  }

  private static JsonNode features(Origins cluster) {
    return Replies.tree(cluster.call(Call.get("/v1/fleet"))).path("features");
  }

  /** Returns once this cluster has every feature by which the changes of that look were saved. */
  void give(Upstream.Look look) throws IOException {
    if (System.nanoTime() - dueNanos < 0 && given.containsAll(Features.supported())) {
      return;
    }
    Catalog there =
        Catalog.fromBytesOrTree(
            upstream.origins().callAt(look.origin(), brief(Call.get("/v1/catalog"))));
    if (!given.containsAll(there.features())) {
      Seeding.inherit(origins, there.features(), progress);
      given = there.features();
    }
    if (given.contains(Features.RELEASE_5) && System.nanoTime() - dueNanos >= 0) {
      dueNanos = System.nanoTime() + PAUSE.toNanos();
      copy(there.policy().restrictions());
    }
  }

  /** A failover must not let a blocked writer in. The copy of the log goes on in any case. */
  private void copy(List<Restriction> theirs) {
    Catalog here = Catalog.fromBytesOrTree(origins.call(brief(Call.get("/v1/catalog"))));
    List<Restriction> own = here.policy().restrictions();
    if (Restriction.stops(own).equals(Restriction.stops(theirs))
        && Restriction.limitAlike(own, theirs)) {
      return;
    }
    try {
      Ticket.once(
          origins,
          Call.post(WriterList.RESTRICTIONS_PATH + "/copy")
              .query("following", true)
              .json(Json.bytes(theirs)));
      refused = false;
    } catch (RefusedException e) {
      if (e.code().equals("forbidden")) {
        throw e;
      } else if (!refused) {
        progress.accept(
            "the blocks, freezes and limit of size are not copied yet: " + e.getMessage());
      }
      refused = true;
    }
  }

  private static Call brief(Call call) {
    return call.patience(PAUSE).retryFor(Duration.ZERO);
  }
}
