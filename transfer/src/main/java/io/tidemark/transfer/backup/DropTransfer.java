package io.tidemark.transfer.backup;

import io.tidemark.api.status.Drops;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Features;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.TableSpec;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Moves a cluster's record of dropped tables into a backup, and out of it. */
public final class DropTransfer {
  private DropTransfer() {}

  public static Drops read(Origins cluster) {
    return Replies.as(Drops.class, Replies.tree(cluster.call(Call.get(Drops.PATH))));
  }

  /**
   * Returns why the cluster cannot take them, which must not keep its tables from being restored.
   */
  public static Optional<String> restore(Origins cluster, Drops drops) {
    // The heir of a cluster that lacks this may be of release 0.5.0, which refuses that field.
    Drops sent = drops.features().contains(Features.RELEASE_5_1) ? drops : drops.with(List.of());
    try {
      cluster.call(
          Call.post(Drops.PATH)
              .json(Json.mapper().writeValueAsBytes(sent))
              .patience(TableSpec.PATIENCE)
              .retryFor(TableSpec.PATIENCE));
      return Optional.empty();
    } catch (RefusedException e) {
      if (!Set.of("feature_disabled", "forbidden").contains(e.code())) {
        throw e;
      }
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }
}
