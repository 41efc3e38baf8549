package io.tidemark.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.core.io.Clock;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The clocks that readers in other languages use, which a test may shift. */
final class BootClock implements Clock {
  private static final int CLOCK_BOOTTIME = 7;
  private static final MethodHandle GET_TIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS));

  long aheadNanos;
  long wallAheadMillis;

  @Override
  public long nanos() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment time = arena.allocate(JAVA_LONG, 2);
      GET_TIME.invokeExact(CLOCK_BOOTTIME, time);
      return time.getAtIndex(JAVA_LONG, 0) * 1_000_000_000
          + time.getAtIndex(JAVA_LONG, 1)
          + aheadNanos;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis() + wallAheadMillis;
  }
}
