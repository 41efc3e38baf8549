package io.tidemark.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;

/**
 * What a thread asks of the kernel's scheduler, so that on a busy machine a refresh waits for the
 * stream, and not the other way round. None needs a privilege, and a refusal changes only timing.
 * Java's own priorities do nothing on Linux.
 */
public enum Urgency {
  /**
   * For threads that carry changes. They ask for short turns, which from Linux 6.12 lets them run
   * as soon as they wake. Beside a host that keeps its cores busy, that is worth about 4 ms of
   * freshness (journal/scheduling.md). Their share of the processor is unchanged. The library uses
   * no other urgency: a nice thread is slow to reach a safepoint, and the host's collections would
   * wait.
   */
  LIVE(Integer.MIN_VALUE, Duration.ofNanos(300_000)),

  /**
   * For a server's threads that move tables. They get a ninth of the share of others that want the
   * same core. This cannot be undone, and threads that they start inherit it.
   */
  BULK(10, Duration.ZERO);

  private static final long SCHED_SETATTR =
      System.getProperty("os.arch").equals("amd64") ? 314 : 274;
  private static final long SCHED_FLAG_KEEP_POLICY = 8;
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;

  // The first version of struct sched_attr.
  private static final int ATTR_BYTES = 48;
  private static final int FLAGS_AT = 8;
  private static final int NICE_AT = 16;
  private static final int RUNTIME_AT = 24;

  private static final MethodHandle GETPRIORITY =
      Libc.function("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle SYSCALL =
      Libc.function(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private final int leastNice;
  private final Duration turn;

  Urgency(int leastNice, Duration turn) {
    this.leastNice = leastNice;
    this.turn = turn;
  }

  /**
   * Makes the optimising compiler bulk, for a process that is all Tidemark's. Each refresh and each
   * fault sets it to work, just when the stream needs the core: see journal/relay-cost.md.
   */
  public static void demoteCompiler() throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
            BULK.give(Integer.parseInt(thread.getFileName().toString()));
          }
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
  }

  private void give(int thread) {
    try (Arena arena = Arena.ofConfined()) {
      int nice = (int) GETPRIORITY.invokeExact(PRIO_PROCESS, thread);
      MemorySegment attributes = arena.allocate(ATTR_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTR_BYTES);
      attributes.set(JAVA_LONG, FLAGS_AT, SCHED_FLAG_KEEP_POLICY);
      attributes.set(JAVA_INT, NICE_AT, Math.max(nice, leastNice));
      attributes.set(JAVA_LONG, RUNTIME_AT, turn.toNanos());
      long _ = (long) SYSCALL.invokeExact(SCHED_SETATTR, (long) thread, attributes, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sched_setattr", e);
    }
  }

  /** The task, for a new thread that is to have this urgency. */
  public Runnable around(Runnable task) {
    return () -> {
      give(CALLING_THREAD);
      task.run();
    };
  }

  /** Makes daemon threads of this urgency, named by the prefix and a number. */
  public ThreadFactory threads(String prefix) {
    ThreadFactory plain = Thread.ofPlatform().name(prefix, 1).daemon().factory();
    return task -> plain.newThread(around(task));
  }
}
