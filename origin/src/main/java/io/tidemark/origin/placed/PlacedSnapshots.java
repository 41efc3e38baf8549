package io.tidemark.origin.placed;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.Chunks;
import io.tidemark.consensus.raft.Message.Commit;
import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.io.Env;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.parts.Ask;
import io.tidemark.origin.parts.ServerReply;
import io.tidemark.origin.tables.Snapshots;
import io.tidemark.store.NotReadyException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Has one server of each part write its chunks, and joins their lists into one ordinary manifest.
 *
 * @param cursors for a version's manifest
 */
public record PlacedSnapshots(PlacedRows rows, Bulk bulk, LongFunction<Cursors> cursors, Env env)
    implements Snapshots {
  /** Time enough for the largest table's parts. A server whose disk hangs would never answer. */
  private static final Duration WRITING = Duration.ofMinutes(20);

  @Override
  public CompletableFuture<?> cut(long version, Runnable started, Commit commit) {
    return rows.pinAll(
        version,
        pin -> {
          started.run();
          Map<ServerLink, List<Long>> shares = shares(pin);
          return pin.within(WRITING, write(pin, shares))
              .thenCompose(manifest -> keep(pin, manifest, shares, commit));
        });
  }

  /** As evenly as may be, and by chance among equals, so that a failed cut is not repeated. */
  private Map<ServerLink, List<Long>> shares(PinnedState pin) {
    var shares = new LinkedHashMap<ServerLink, List<Long>>();
    pin.servers().forEach(server -> shares.put(server, new ArrayList<>()));
    for (int part = 0; part < Placement.PARTS; part++) {
      var able = new ArrayList<>(pin.of(part).servers());
      Collections.shuffle(able, env.random());
      able.stream()
          .min(
              Comparator.comparing((ServerLink server) -> !server.problem().isEmpty())
                  .thenComparingInt(server -> Objects.requireNonNull(shares.get(server)).size()))
          .map(shares::get)
          .orElseThrow()
          .add((long) part);
    }
    shares.forEach((server, parts) -> {
      if (parts.isEmpty()) {
        server.tell(new Ask.End(pin.id));
      }
    });
    shares.values().removeIf(List::isEmpty);
    return shares;
  }

  private CompletableFuture<Manifest> write(PinnedState pin, Map<ServerLink, List<Long>> shares) {
    var parts = new Manifest[Placement.PARTS];
    return CompletableFuture.allOf(
            shares.entrySet().stream()
                .map(share ->
                    share
                        .getKey()
                        .ask(new Ask.Write(pin.id, share.getValue()), ServerReply.Written.class)
                        .thenAccept(written -> {
                          for (int i = 0; i < share.getValue().size(); i++) {
                            parts[share.getValue().get(i).intValue()] = written.parts().get(i);
                          }
                        }))
                .toArray(CompletableFuture<?>[]::new))
        // The cursors are the ledger's, whose lock a large entry may hold.
        .thenCompose(_ -> env.offload(() -> join(pin, List.of(parts))));
  }

  private Manifest join(PinnedState pin, List<Manifest> parts) {
    var chunks = new ArrayList<Manifest.Chunk>();
    var tables = new ArrayList<Manifest.Table>();
    for (int part = 0; part < parts.size(); part++) {
      Manifest.Table table = Objects.requireNonNull(parts.get(part).table());
      var written = new ServerReply.Reached(table.digest(), table.chain(), null);
      if (!written.equals(pin.of(part).state()) || table.chain() != pin.of(0).state().chain()) {
        throw new NotReadyException(
            "groups %s were written in another state".formatted(Placement.groupsOf(part)));
      }
      tables.add(table);
      chunks.addAll(parts.get(part).chunks());
    }
    var whole =
        new Manifest.Table(
            tables.getFirst().logId(),
            pin.version,
            0,
            pin.position(),
            tables.getFirst().chain(),
            tables.stream().map(Manifest.Table::digest).reduce(Digest.ZERO, Digest::plus),
            tables.stream().mapToLong(Manifest.Table::rows).sum(),
            tables.stream().mapToLong(Manifest.Table::rowBytes).sum(),
            tables.stream()
                .map(Manifest.Table::groups)
                .reduce(GroupDigests.ZERO, GroupDigests::plus),
            Groups.ALL);
    return new Manifest(whole, chunks, cursors.apply(pin.version));
  }

  /** The origin stores the manifest alone, and each writer its own chunks under it. */
  private CompletableFuture<?> keep(
      PinnedState pin, Manifest manifest, Map<ServerLink, List<Long>> shares, Commit commit) {
    Chunks.Writer own = bulk.writeShare();
    var seal = new Ask.Seal(pin.id, manifest.toBytes());
    return env.offload(() -> own.finish(manifest))
        .thenCompose(id ->
            pin.within(
                    WRITING,
                    CompletableFuture.allOf(
                        shares.keySet().stream()
                            .map(server ->
                                server
                                    .ask(seal, ServerReply.Sealed.class)
                                    .thenAccept(sealed ->
                                        Decoder.require(
                                            sealed.manifest().equals(id),
                                            "a table server stored another manifest")))
                            .toArray(CompletableFuture<?>[]::new)))
                .thenCompose(_ ->
                    commit.apply(new Catalog.Transfer(id, 0, pin.position(), manifest.bytes()))))
        .whenCompleteAsync((_, _) -> own.close(), env.workers());
  }
}
