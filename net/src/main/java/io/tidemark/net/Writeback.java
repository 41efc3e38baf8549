package io.tidemark.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Writes a file's cached pages out in small steps, ahead of a sync. The sync itself would give the
 * disk all of them at once, and the Raft journal's would wait behind them. This makes nothing
 * durable and reports no failure: the sync that follows does both.
 */
public final class Writeback {
  static final long STEP_BYTES = 1 << 20;

  /** How far it follows a file that grows meanwhile. The sync takes the rest at once. */
  private static final long FOLLOWED_BYTES = 32 << 20;

  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int WAIT_WRITE_AND_WAIT = 7;

  private static final MethodHandle OPEN =
      Libc.function(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle SYNC_FILE_RANGE =
      Libc.function(
          "sync_file_range",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      Libc.function("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private Writeback() {}

  /** Writes out from a position to the end, which may move on. */
  public static void inSteps(Path file, long from, LongSupplier end) {
    if (Thread.currentThread().isVirtual()) {
      // It would keep its carrier from the threads that take writes.
      CompletableFuture.runAsync(
              () -> write(file, from, end), task -> Thread.ofPlatform().daemon().start(task))
          .join();
    } else {
      write(file, from, end);
    }
  }

  /**
   * Returns how far it came. It opens the file anew, as Linux tells each descriptor of a failure
   * only once.
   */
  static long write(Path file, long from, LongSupplier end) {
    long most = end.getAsLong() + FOLLOWED_BYTES;
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY_CLOEXEC);
      long at = from;
      if (descriptor >= 0) {
        while (at + STEP_BYTES <= Math.min(most, end.getAsLong())
            && (int) SYNC_FILE_RANGE.invokeExact(descriptor, at, STEP_BYTES, WAIT_WRITE_AND_WAIT)
                == 0) {
          at += STEP_BYTES;
        }
        CLOSE.invokeExact(descriptor);
      }
      return at;
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sync_file_range", e);
    }
  }
}
