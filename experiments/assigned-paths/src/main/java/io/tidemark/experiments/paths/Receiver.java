package io.tidemark.experiments.paths;

import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A child's side of one table: checks and stores chunks, and reports them to the parent. */
final class Receiver {
  final CompletableFuture<Void> done = new CompletableFuture<>();
  private final Env env;
  private final Disk.File file;
  private final Consumer<Message.Chunk> onChunk;
  private final BitSet seen = new BitSet();
  private final List<Integer> unreported = new ArrayList<>();
  private @Nullable Manifest manifest;
  private long fileBytes;
  private int stored;

  Receiver(Env env, Disk.File file, Consumer<Message.Chunk> onChunk) {
    this.env = env;
    this.file = file;
    this.onChunk = onChunk;
  }

  void manifest(byte[] bytes) {
    manifest = Manifest.fromBytes(bytes);
  }

  /** Runs the action once the chunk has proved sound, even if it was here already. */
  void receive(Message.Chunk chunk, Runnable ifSound) {
    List<Manifest.Chunk> entries = Objects.requireNonNull(manifest).chunks();
    long position = fileBytes;
    fileBytes += chunk.bytes().length;
    env.offload(
            () -> {
              file.write(position, chunk.bytes(), 0, chunk.bytes().length);
              return ChunkId.of(chunk.bytes()).equals(entries.get(chunk.index()).id());
            })
        .whenComplete((sound, failure) -> {
          if (failure != null) {
            done.completeExceptionally(failure);
          } else if (sound) {
            ifSound.run();
            keep(chunk, entries.size());
          }
        });
  }

  /** The first report, which may be empty, tells the parent that chunks may come. */
  void report(Link parent, int backlog) {
    if (manifest != null && !(done.isDone() && unreported.isEmpty())) {
      parent.send(new Message.Got(List.copyOf(unreported), backlog).toBytes());
      unreported.clear();
    }
  }

  private void keep(Message.Chunk chunk, int total) {
    unreported.add(chunk.index());
    if (!seen.get(chunk.index())) {
      seen.set(chunk.index());
      onChunk.accept(chunk);
      if (++stored == total) {
        done.complete(null);
      }
    }
  }
}
