package io.tidemark.rig.sim;

import io.tidemark.bulk.Chunks;
import io.tidemark.consensus.journal.Journal;
import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Shipment;
import io.tidemark.origin.member.Origin;
import io.tidemark.simkit.Residue;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Saves secrets and erases them. It also stands in for the chores that list erasures and renew the
 * journal, as those block.
 */
final class Eraser {
  private final Fleet fleet;
  private final List<String> erased = new ArrayList<>();
  private @Nullable String kept;
  private int lists;

  Eraser(Fleet fleet) {
    this.fleet = fleet;
    fleet
        .sim()
        .every(
            Duration.ofSeconds(3),
            () -> fleet.origins().forEach(host -> host.ask(origin -> tend(host, origin))));
  }

  /** Now and then adds to a write a new secret, or the erasure of the last and of a busy row. */
  List<Change> amend(List<Change> changes) {
    if (fleet.sim().random().nextInt(40) > 0) {
      return changes;
    }
    var all = new ArrayList<>(changes);
    if (kept == null) {
      kept = "secret-%d;".formatted(erased.size());
      all.add(Change.put(kept, Map.of("home", kept)));
    } else {
      String busy = fleet.traffic().hotKey();
      all.addAll(List.of(Change.erase(kept), Change.erase(busy), Change.unerase(busy)));
      erased.add(kept);
      kept = null;
    }
    return all;
  }

  private void tend(OriginHost host, Origin origin) {
    if (!origin.consensus().caughtUp()) {
      return;
    }
    origin.consensus().renewJournal();
    try {
      Journal.discardDamaged(Origin.journalIn(host.host.disk()));
    } catch (IOException _) {
      // The disk is broken for now.
    }
    // Spares the run the ten minutes for which a publish that died holds the log.
    origin.versions().holds().stream()
        .filter(hold ->
            hold.kind() == Hold.Kind.REPLICATION
                && origin.consensus().wallMillis() - hold.takenMillis() > 30_000)
        .forEach(hold -> origin.versions().release(hold.name()));
    Erasures state = origin.state().control().erasures();
    if (origin.consensus().isLeader() && state.unlisted()) {
      var _ = list(origin, state.last());
    }
  }

  private CompletableFuture<?> list(Origin origin, long position) {
    var chunk = new RowChunk(0, Shards.COUNT - ++lists, new byte[0]);
    var manifest = new Manifest(null, List.of(chunk.describe(chunk.pack())));
    var list = new Catalog.Transfer(ChunkId.of(manifest.toBytes()), 0, position, manifest.bytes());
    var writers = new ArrayList<Chunks.Writer>();
    return CompletableFuture.runAsync(
            () -> Pipeline.store(origin, new Build(manifest, List.of(chunk.pack())), writers),
            Runnable::run)
        .thenCompose(_ ->
            origin.versions().replicate(new Shipment("list-" + lists), List.of(list.manifest())))
        .thenCompose(_ -> origin.proposer().propose(new Command.ListErasures(list, erased.size())))
        .whenComplete((_, _) -> writers.forEach(Chunks.Writer::close));
  }

  /** The secrets that are erased by now. Origins that went back may have lost an erasure. */
  List<String> erased() {
    Set<String> spared = new HashSet<>();
    if (fleet.eras().size() > 1) {
      spared.addAll(fleet.truth().keysOf(Change.Op.PUT));
      spared.removeAll(fleet.truth().keysOf(Change.Op.ERASE));
    }
    return erased.stream().filter(secret -> !spared.contains(secret)).toList();
  }

  /** The files of all nodes that hold any of these. */
  List<String> filesWith(List<String> secrets) {
    return fleet.members().stream()
        .flatMap(node ->
            node.host.disk().copy().entrySet().stream()
                .filter(file -> Residue.holds(file.getValue(), secrets))
                .map(file -> node.host + "/" + file.getKey()))
        .toList();
  }
}
