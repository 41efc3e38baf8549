package io.tidemark.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.core.io.Clock;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The machine's clocks. {@link System#nanoTime} stands still while a machine is suspended, which
 * would hide that time from staleness, so this reads {@code CLOCK_BOOTTIME}.
 */
public final class SystemClock implements Clock {
  public static final SystemClock INSTANCE = new SystemClock();

  private static final int CLOCK_THREAD_CPUTIME_ID = 3;
  private static final int CLOCK_REALTIME_COARSE = 5;
  private static final int CLOCK_BOOTTIME = 7;
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(true));
  private static final ThreadLocal<MemorySegment> TIMESPEC =
      ThreadLocal.withInitial(() -> MemorySegment.ofArray(new long[2]));

  private final HardwareClock hardware =
      new HardwareClock(Path.of("/sys/class/rtc/rtc0/since_epoch"), this::nanos);

  private final StolenTime stolen = new StolenTime(Path.of("/proc/stat"));
  private final IdleCores idle = new IdleCores(Path.of("/"));

  private SystemClock() {}

  /** Brings {@link #missedMillis} up to date. It may block for some milliseconds. */
  public void lookForPause() {
    hardware.read();
  }

  @Override
  public long missedMillis() {
    return hardware.missedMillis();
  }

  @Override
  public long nanos() {
    return read(CLOCK_BOOTTIME);
  }

  @Override
  public String bootId() {
    try {
      return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).stream()
          .findFirst()
          .orElse("");
    } catch (IOException _) {
      return "";
    }
  }

  @Override
  public boolean isSynchronised() {
    return KernelTime.isSynchronised();
  }

  /** The coarse monotonic clock would not see a suspension. */
  @Override
  public long tick() {
    return read(CLOCK_REALTIME_COARSE);
  }

  @Override
  public long threadNanos() {
    return read(CLOCK_THREAD_CPUTIME_ID);
  }

  @Override
  public double stolenPerRun() {
    return stolen.perRun(nanos());
  }

  @Override
  public boolean hasSpareCore() {
    return idle.hasSpare(nanos());
  }

  private static long read(int clock) {
    MemorySegment time = TIMESPEC.get();
    int result;
    try {
      result = (int) CLOCK_GETTIME.invokeExact(clock, time);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("this system has no clock " + clock);
    }
    return time.get(JAVA_LONG, 0) * 1_000_000_000L + time.get(JAVA_LONG, Long.BYTES);
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }
}
