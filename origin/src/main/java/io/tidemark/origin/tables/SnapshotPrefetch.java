package io.tidemark.origin.tables;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.PartialManifests;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Holds;
import io.tidemark.origin.control.Shipment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Fetches the snapshots that are still being built, as each {@link Shipment} lists them. */
final class SnapshotPrefetch {
  private final Bulk bulk;
  private final Executor loop;
  private final Consumer<ChunkId> onHandedOver;
  private final Map<Shipment, PartialManifests> open = new HashMap<>();
  private final Set<ChunkId> instalments = new HashSet<>();
  private final Set<ChunkId> takingOver = new HashSet<>();

  /** All calls are on the loop. */
  SnapshotPrefetch(Bulk bulk, Executor loop, Consumer<ChunkId> onHandedOver) {
    this.bulk = bulk;
    this.loop = loop;
    this.onHandedOver = onHandedOver;
  }

  void follow(Holds holds) {
    var underWay = new HashSet<Shipment>();
    instalments.clear();
    for (Hold hold : holds.all()) {
      Shipment shipment = Shipment.of(hold);
      if (Shipment.listsInstalments(hold)) {
        instalments.addAll(hold.manifests());
        if (holds.get(shipment.name()).isEmpty()) {
          underWay.add(shipment);
          open.computeIfAbsent(shipment, _ -> bulk.instalments()).fetch(hold.manifests());
        }
      } else if (open.containsKey(shipment)) {
        handOver(open.remove(shipment), hold.manifests().getFirst());
      }
    }
    for (var given : Map.copyOf(open).entrySet()) {
      if (!underWay.contains(given.getKey())) {
        open.remove(given.getKey());
        given.getValue().close();
      }
    }
  }

  private void handOver(PartialManifests fetched, ChunkId snapshot) {
    takingOver.add(snapshot);
    fetched
        .become(snapshot)
        .thenRunAsync(
            () -> {
              takingOver.remove(snapshot);
              onHandedOver.accept(snapshot);
            },
            loop);
  }

  /** Whether nobody else may fetch this manifest just now. */
  boolean claims(ChunkId manifest) {
    return instalments.contains(manifest) || takingOver.contains(manifest);
  }
}
