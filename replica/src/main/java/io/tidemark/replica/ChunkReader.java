package io.tidemark.replica;

import io.tidemark.core.Groups;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.PackedChunk;
import io.tidemark.store.ImageChunk;
import io.tidemark.store.ImageNames;
import io.tidemark.store.Prepared;
import io.tidemark.store.PreparedChunk;
import io.tidemark.store.Table;
import java.util.concurrent.CompletableFuture;

/** Prepares the chunks of one manifest for a stage, on any thread. */
interface ChunkReader {
  /** The result is valid until the two buffers are used again. */
  Prepared read(byte[] chunk, Encoder entries, Encoder rows);

  /** That for one link of a download whose manifests have come. It completes on the loop. */
  static CompletableFuture<ChunkReader> of(ReplicaParts parts, ChainDownload download, int link) {
    Table table = parts.table();
    Groups groups = download.groups();
    if (!download.isImage(link)) {
      boolean snapshot = download.isSnapshot(link);
      return CompletableFuture.completedFuture((chunk, entries, rows) -> {
        PreparedChunk prepared = table.prepare(PackedChunk.open(chunk, entries), rows, groups);
        return snapshot ? table.plan(prepared) : prepared;
      });
    }
    return download
        .namesOf(link)
        .thenApplyAsync(ImageNames::open, parts.budget()::work)
        .thenApplyAsync(names -> ofImage(table, groups, names), parts.env().loop());
  }

  /** A table that has ids of its own, as in a repair, takes an image as it does a snapshot. */
  private static ChunkReader ofImage(Table table, Groups groups, ImageNames names) {
    return table.adopt(names)
        ? (chunk, _, _) -> new ImageChunk(chunk)
        : (chunk, _, rows) ->
            table.plan(
                table.prepare(PackedChunk.of(new ImageChunk(chunk).spell(names)), rows, groups));
  }
}
