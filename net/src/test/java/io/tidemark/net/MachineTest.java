package io.tidemark.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineTest {
  @TempDir Path dir;

  @Test
  void theClockCountsFromBootAndMakesNoGarbage() throws IOException {
    long before = SystemClock.INSTANCE.nanos();
    double uptime =
        Double.parseDouble(Files.readString(Path.of("/proc/uptime")).replaceFirst("(?s) .*", ""));
    assertThat(uptime).isBetween(before / 1e9 - 1, SystemClock.INSTANCE.nanos() / 1e9 + 1);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long garbage = 0;
    for (int round = 0; round < 2; round++) {
      garbage = -threads.getCurrentThreadAllocatedBytes();
      for (int i = 0; i < 200_000; i++) {
        SystemClock.INSTANCE.nanos();
      }
      garbage += threads.getCurrentThreadAllocatedBytes();
    }
    assertThat(garbage).isLessThan(200_000);
  }

  @Test
  void anInterruptedThreadNeitherFailsNorClosesAFile() throws IOException {
    Disk disk = new FileDisk(dir).folder("a").folder("b");
    byte[] content = new byte[500_000];
    new Random(1).nextBytes(content);
    Thread.currentThread().interrupt();
    try {
      disk.save("state", content);
      assertThat(Arrays.equals(disk.load("state"), content)).isTrue();
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
    assertThat(disk.list()).containsExactly("state");
    try (var file = disk.open("state")) {
      assertThatThrownBy(() -> file.read(file.size() - 1, 2)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void aLargeFileShrinksBeforeItGoes() throws IOException {
    Disk disk = new FileDisk(dir);
    try (var file = disk.open("large")) {
      file.write(100 << 20, new byte[1], 0, 1);
      disk.deleteInSteps("large");
      assertThat(file.size()).isLessThanOrEqualTo(16 << 20);
    }
    disk.deleteInSteps("missing");
    assertThat(disk.list()).isEmpty();
  }

  @Test
  void aFolderHasOneOwnerAtATime() throws IOException {
    Path folder = dir.resolve("node");
    try (var _ = FolderLock.acquire(folder)) {
      assertThatThrownBy(() -> FolderLock.acquire(folder.resolve("../node")))
          .isInstanceOf(FolderLock.InUseException.class);
    }
    FolderLock.acquire(folder).close();
  }

  @Test
  void anotherClassLoaderIsRefusedTheFolderAndGetsItLater() throws Exception {
    var path = new ArrayList<URL>();
    for (String entry : System.getProperty("java.class.path").split(":", -1)) {
      path.add(Path.of(entry).toUri().toURL());
    }
    try (var loader =
        new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      var acquire = loader.loadClass(FolderLock.class.getName()).getMethod("acquire", Path.class);
      try (var _ = FolderLock.acquire(dir)) {
        assertThatThrownBy(() -> acquire.invoke(null, dir))
            .cause()
            .hasMessageContaining("in use by another node");
      }
      ((AutoCloseable) acquire.invoke(null, dir)).close();
    }
  }

  @Test
  void listeningBeyondLoopbackTakesCredentialsOrConsent() throws IOException {
    Address everywhere = Address.parse("0.0.0.0:7400");
    assertThatThrownBy(() -> everywhere.requireSafeToListen(false, false))
        .hasMessageContaining("--insecure");
    everywhere.requireSafeToListen(true, false);
    everywhere.requireSafeToListen(false, true);
    Address.parse("[::1]:7400").requireSafeToListen(false, false);
    assertThat(everywhere.advertised("relay-1")).hasToString("relay-1:7400");
    assertThat(everywhere.advertised("[fd00::1]:9")).hasToString("[fd00::1]:9");
  }
}
