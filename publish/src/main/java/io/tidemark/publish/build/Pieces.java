package io.tidemark.publish.build;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.publish.merge.Found;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@link Piece} that each share has of one pass. Closing deletes what was not finished. */
final class Pieces implements AutoCloseable {
  final int id;

  private final Crew crew;
  private final Job job;
  private final List<Chunks.Writer> manifests = new ArrayList<>();
  private @Nullable Yield sum;

  Pieces(Crew crew, Job job) {
    this.crew = crew;
    this.job = job;
    id = crew.nextPiece();
  }

  void add(Yield more) {
    sum = sum == null ? more : sum.plus(more);
  }

  Found found() {
    return Objects.requireNonNull(sum).found();
  }

  Written output(int index) {
    return Objects.requireNonNull(sum).outputs().get(index);
  }

  /** Joins the shares' chunks under one manifest, and has each make its own durable. */
  Transfer finish(int output, Manifest.Table table, Cursors cursors) throws IOException {
    return finish(output, output(output).chunks(), table, cursors);
  }

  /**
   * Does the same with its edits, if it has any, and names them in the version of this delta. Their
   * manifest has no time of the build, so it is never the delta's, though the chunks may be.
   */
  NewVersion withEdits(NewVersion version, Manifest.@Nullable Table delta, Cursors cursors)
      throws IOException {
    List<Manifest.Chunk> edits = Objects.requireNonNull(sum).edits();
    return edits == null
        ? version
        : version.withEdits(
            finish(Piece.EDITS, edits, Objects.requireNonNull(delta), cursors.withBuilt(null)));
  }

  private Transfer finish(
      int output, List<Manifest.Chunk> chunks, Manifest.Table table, Cursors cursors)
      throws IOException {
    var manifest = new Manifest(table, inOrder(chunks), cursors);
    ChunkId name = ChunkId.of(manifest.toBytes());
    crew.each(
        new Task.Seal(id, output, manifest),
        job,
        sealed -> Decoder.require(sealed.equals(name), "a share has stored another manifest"));
    if (crew.isRemote()) {
      manifests.add(crew.site().chunks().writeShare());
      manifests.getLast().finish(manifest);
    }
    return new Transfer(name, table.base(), table.position(), manifest.bytes());
  }

  private static List<Manifest.Chunk> inOrder(List<Manifest.Chunk> chunks) {
    List<Manifest.Chunk> sorted =
        chunks.stream().sorted(Comparator.comparingLong(Manifest.Chunk::from)).toList();
    long reached = 0;
    for (Manifest.Chunk chunk : sorted) {
      Decoder.require(chunk.from() == reached, "the shares' chunks skip or repeat a shard");
      reached = chunk.to();
    }
    Decoder.require(reached == Shards.COUNT, "the shares' chunks end early");
    return sorted;
  }

  @Override
  public void close() {
    manifests.forEach(Chunks.Writer::close);
    crew.drop(id);
  }
}
