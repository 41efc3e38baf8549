package io.tidemark.bulk;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Disk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.simkit.Simulation;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** What others may do while a large file's room is being freed. */
class ChunkStoreTest {
  private static final byte[] MANIFEST = {1};
  private static final ChunkId ID = ChunkId.of(MANIFEST);
  private static final byte[] LARGE = new byte[17 << 20];

  private final Disk disk = new Simulation(1).host("node").disk();

  /** Each is done by another thread, in the middle of a step that shrinks a file. */
  private final Deque<Callable<?>> meanwhile = new ArrayDeque<>();

  private final ChunkStore store = new ChunkStore(watched(Disk.class, disk));

  private <T> T watched(Class<T> type, T real) {
    InvocationHandler handler =
        (proxy, method, args) -> {
          if (method.isDefault()) {
            return InvocationHandler.invokeDefault(proxy, method, args);
          }
          if (method.getName().equals("truncate") && !meanwhile.isEmpty()) {
            var other = new FutureTask<>(meanwhile.remove());
            Thread.ofPlatform().daemon().start(other);
            other.get(20, SECONDS);
          }
          Object result = method.invoke(real, args);
          return result instanceof Disk.File file ? watched(Disk.File.class, file) : result;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private void write(String name, byte[] bytes) throws IOException {
    try (Disk.File file = disk.open(name + ChunkFile.CHUNKS)) {
      file.write(0, bytes, 0, bytes.length);
    }
  }

  private long size(String name) throws IOException {
    try (Disk.File file = disk.open(name + ChunkFile.CHUNKS)) {
      return file.size();
    }
  }

  private void sweepTwice() throws IOException {
    store.sweep(Set.of());
    store.sweep(Set.of());
  }

  @Test
  void aManifestThatIsFetchedAgainWhileItIsFreedStartsEmptyAndStays() throws IOException {
    write(ID.toString(), LARGE);
    meanwhile.add(() -> {
      assertThat(disk.list()).as("what a crash would leave").isEmpty();
      ChunkFile again = store.acquire(ID);
      again.sync(MANIFEST);
      write(again.name(), LARGE);
      return again;
    });
    sweepTwice();

    assertThat(meanwhile).isEmpty();
    assertThat(store.acquire(ID).manifest()).isEqualTo(MANIFEST);
    assertThat(size(ID.toString())).isEqualTo(LARGE.length);
  }

  @Test
  void aManifestThatIsTakenUpWhileAnotherIsFreedIsSpared() throws IOException {
    write("0".repeat(64), LARGE);
    write(ID.toString(), MANIFEST);
    meanwhile.add(() -> store.acquire(ID));
    sweepTwice();

    assertThat(disk.list()).isEqualTo(List.of(ID + ChunkFile.CHUNKS));
  }

  @Test
  void aDraftWaitsNeitherForAnAbandonedOneNorForADiscardedOne() throws IOException {
    write("draft-0", LARGE);
    ChunkFile draft = store.draft();
    assertThat(size(draft.name())).isZero();
    assertThat(size("draft-0")).isEqualTo(LARGE.length);

    write(draft.name(), LARGE);
    meanwhile.add(store::draft);
    store.discard(new ChunkStore.Pool(draft));
    assertThat(meanwhile).isEmpty();
    sweepTwice();
    assertThat(disk.list()).isEmpty();
  }
}
