package io.tidemark.rig.swarm;

import io.tidemark.core.Node;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A way to move a table's chunks from the origins to everyone else. */
public interface Mover {
  /** Takes the table on an origin, and returns the name that others fetch it by. */
  ChunkId seed(List<byte[]> chunks) throws IOException;

  /**
   * Plays this node's part in the transfer.
   *
   * @param tree the origins and relays
   * @param onChunk is given each chunk once on a subscriber, on any thread
   * @return completes on a subscriber once it has had every chunk
   */
  CompletableFuture<Void> start(ChunkId table, List<Node> tree, Consumer<byte[]> onChunk);

  long bytesSent();

  /** Hears how late the stream is. */
  default void streamDelay(Duration delay) {}

  /** Makes a mover through its constructor of these three arguments. */
  static Mover make(String className, Env env, Disk disk, Node self) {
    try {
      return Class.forName(className)
          .asSubclass(Mover.class)
          .getConstructor(Env.class, Disk.class, Node.class)
          .newInstance(env, disk, self);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot make a mover of " + className, e);
    }
  }

  /** Lists the chunks. */
  static Manifest manifestOf(List<byte[]> chunks) {
    var entries = new ArrayList<Manifest.Chunk>();
    for (byte[] chunk : chunks) {
      entries.add(
          new Manifest.Chunk(
              ChunkId.of(chunk), chunk.length, chunk.length, entries.size(), entries.size() + 1L));
    }
    return new Manifest(null, entries);
  }
}
