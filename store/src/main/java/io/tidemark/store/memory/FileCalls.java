package io.tidemark.store.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;

/** The calls to Linux for which Java has none: above all, to map a file at a chosen address. */
public final class FileCalls {
  static final int PROT_READ = 1;
  static final int PROT_READ_WRITE = 3;
  static final int MAP_SHARED = 1;
  static final int MAP_FIXED = 0x10;
  static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x4022;
  static final int MADV_DONTNEED = 4;
  static final int MADV_HUGEPAGE = 14;
  static final int MADV_NOHUGEPAGE = 15;
  static final int MADV_DONTDUMP = 16;
  static final int MADV_POPULATE_WRITE = 23;
  static final int MADV_COLLAPSE = 25;

  private static final int O_RDWR = 2;
  private static final int O_NONBLOCK_CLOEXEC = 0x80800;
  private static final int ENOENT = 2;
  private static final int EINTR = 4;

  /**
   * Up to six integers go in registers, so one handle, which is slow to make, serves every call.
   */
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.captureCallState("errno"));

  private FileCalls() {}

  /** Calls a function that returns -1 if it fails. One that returns an int needs a cast. */
  public static long call(String name, long... arguments) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      while (true) {
        long result = invoke(name, state, arguments);
        int errno = state.get(JAVA_INT, 0);
        if ((int) result != -1) {
          return result;
        }
        if (errno == ENOENT) {
          throw new NoSuchFileException(name);
        }
        if (errno != EINTR) {
          throw new IOException(
              MemorySegment.ofAddress(invoke("strerror", state, errno))
                  .reinterpret(1024)
                  .getString(0));
        }
      }
    }
  }

  /** For a call that is only a hint, or that cannot fail. */
  public static void attempt(String name, long... arguments) {
    try {
      call(name, arguments);
    } catch (IOException e) {
      // All works without it.
    }
  }

  public static int open(Path path, boolean toWrite) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return (int)
          call(
              "open",
              arena.allocateFrom(path.toString()).address(),
              O_NONBLOCK_CLOEXEC | (toWrite ? O_RDWR : 0));
    } catch (NoSuchFileException e) {
      throw new NoSuchFileException(path.toString());
    } catch (IOException e) {
      throw new IOException("cannot open " + path + ": " + e.getMessage(), e);
    }
  }

  private static long invoke(String name, MemorySegment state, long... arguments) {
    long[] six = Arrays.copyOf(arguments, 6);
    MemorySegment function = Linker.nativeLinker().defaultLookup().findOrThrow(name);
    try {
      return (long)
          CALL.invokeExact(function, state, six[0], six[1], six[2], six[3], six[4], six[5]);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + name, e);
    }
  }
}
