package io.tidemark.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Holds sockets so that they close the moment that this process dies. Linux closes a process's
 * files only once it has freed its memory, which takes 100 ms for each gigabyte or two. A thread
 * that has a table of files to itself closes those as it ends, unless it is the last. See
 * journal/notice-of-death.md.
 *
 * <p>That thread sees no file that is opened later, so it must do nothing but take sockets and
 * close them. It keeps a copy of each file that was open before, as the JVM uses its own from any
 * thread.
 */
public final class Tripwires {
  private static final long CLOSE_RANGE = 436;
  private static final long CLOSE_RANGE_UNSHARE = 2;
  private static final long NO_SUCH_FILE = Integer.MAX_VALUE;
  private static final int AF_UNIX = 1;
  private static final int SOCK_STREAM_NONBLOCK_CLOEXEC = 0x80801;

  private static volatile @Nullable Tripwires running;

  private final Executor thread =
      Executors.newSingleThreadExecutor(Urgency.LIVE.threads("tidemark-tripwires-"));
  private final Socket near;
  private final Socket far;

  private Tripwires() {
    MethodHandle socketPair =
        Libc.function(
            "socketpair", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment ends = arena.allocateFrom(JAVA_INT, -1, -1);
      int _ = (int) socketPair.invokeExact(AF_UNIX, SOCK_STREAM_NONBLOCK_CLOEXEC, 0, ends);
      near = new Socket(ends.getAtIndex(JAVA_INT, 0));
      far = new Socket(ends.getAtIndex(JAVA_INT, 1));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot make a pair of sockets", e);
    }
  }

  /**
   * To be called once, before the process opens any file or socket that it may want to close. Says
   * whether the kernel allows it, as it does from 5.9 on. If not, tripwires are ordinary links.
   */
  public static boolean start() {
    Epoll.ensureAvailability();
    var wires = new Tripwires();
    // The thread loads all its classes while it still sees every jar.
    wires.take(wires.near).run();
    boolean alone = CompletableFuture.supplyAsync(Tripwires::unshareFiles, wires.thread).join();
    running = alone ? wires : null;
    return alone;
  }

  /** Containers forbid {@code unshare} itself, but allow it as part of closing no files. */
  private static boolean unshareFiles() {
    MethodHandle syscall =
        Libc.function(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try {
      return (long)
              syscall.invokeExact(CLOSE_RANGE, NO_SUCH_FILE, NO_SUCH_FILE, CLOSE_RANGE_UNSHARE)
          == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call close_range", e);
    }
  }

  /**
   * Keeps the connection open, though the caller closes its descriptor.
   *
   * @return what ends that, to be run once; null if it cannot be held
   */
  static @Nullable Runnable hold(FileDescriptor socket) {
    Tripwires wires = running;
    try {
      return wires == null ? null : wires.take(socket);
    } catch (UncheckedIOException _) {
      return null;
    }
  }

  private synchronized Runnable take(FileDescriptor socket) {
    try {
      if (near.sendFd(socket.intValue()) < 0) {
        throw new IOException("too many sockets are on their way");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var held = CompletableFuture.supplyAsync(this::receive, thread);
    return () -> held.thenAcceptAsync(Tripwires::close, thread);
  }

  /** On any other thread, its number would name another file. */
  private FileDescriptor receive() {
    try {
      int number = far.recvFd();
      if (number <= 0) {
        throw new IOException("no socket has arrived");
      }
      return new FileDescriptor(number);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void close(FileDescriptor socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
