package io.tidemark.formats.table;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.RowBuilder;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a table's files once, on several threads. */
public final class TableReader {
  /** Of several failures the one nearest the start is reported, whichever came first in time. */
  private record Fault(int file, long piece, Throwable cause) {}

  private final List<TableFile> files;
  private final TableOptions options;
  private final AtomicLong bytesRead = new AtomicLong();
  private final AtomicInteger nextFile = new AtomicInteger();
  private final ConcurrentLinkedQueue<OpenFile> open = new ConcurrentLinkedQueue<>();
  private final ConcurrentLinkedQueue<Fault> faults = new ConcurrentLinkedQueue<>();

  public TableReader(List<TableFile> files, TableOptions options) {
    this.files = files;
    this.options = options;
  }

  /** How much of the files' bytes has been read, from 0 to 1. Safe on any thread. */
  public double progress() {
    return Math.min(
        1,
        bytesRead.get() / (double) Math.max(1, files.stream().mapToLong(TableFile::bytes).sum()));
  }

  /**
   * Gives every row to one of the threads' sinks.
   *
   * @throws FormatException naming the file and the place, if any of the table cannot be read
   */
  public void read(int threads, Supplier<RowSink> sinks) throws IOException {
    try (var opener = new PartOpener(options, bytesRead::addAndGet)) {
      try (var pool =
          Executors.newFixedThreadPool(
              threads, Thread.ofPlatform().name("read-", 1).daemon().factory())) {
        for (int i = 0; i < threads; i++) {
          pool.execute(new Worker(sinks.get(), opener));
        }
      }
      for (OpenFile file : open) {
        file.close();
      }
    }
    Fault first =
        faults.stream()
            .min(Comparator.comparingInt(Fault::file).thenComparingLong(Fault::piece))
            .orElse(null);
    if (first != null) {
      throw explain(first);
    }
  }

  private RuntimeException explain(Fault fault) throws IOException {
    String file = fault.file() < files.size() ? files.get(fault.file()).path().toString() : "";
    String problem = String.valueOf(fault.cause().getMessage());
    return switch (fault.cause()) {
      case FileSystemException e -> throw e;
      case EOFException e -> new FormatException(file + ": the file is cut off", e);
      case IOException e ->
          new FormatException(file + ": the file is cut off or damaged (" + problem + ")", e);
      case FormatException e ->
          new FormatException(
              file + (problem.matches("(?s)(line|row) \\d.*") ? " " : ": ") + problem, e);
      case RuntimeException e -> e;
      default -> new CompletionException(fault.cause());
    };
  }

  private final class OpenFile {
    final int index;
    final ReentrantLock lock = new ReentrantLock();
    @Nullable Part part;
    long pieces;
    boolean ended;

    OpenFile(int index) {
      this.index = index;
    }

    void close() throws IOException {
      ended = true;
      open.remove(this);
      if (part != null) {
        part.close();
      }
    }
  }

  /** Takes a file of its own while there are any, and then helps with those still open. */
  private final class Worker implements Runnable, Part.Output {
    private final RowSink sink;
    private final PartOpener opener;
    private final RowBuilder tags = new RowBuilder(Limits.OVERFULL_ROW_BYTES);
    private final DeadlineColumns deadlines = new DeadlineColumns(options);
    private final Encoder row = new Encoder();
    private int file;
    private long piece;

    Worker(RowSink sink, PartOpener opener) {
      this.sink = sink;
      this.opener = opener;
    }

    @Override
    public void run() {
      try {
        for (OpenFile own; faults.isEmpty() && (own = choose()) != null; ) {
          file = own.index;
          for (Part.Piece next; faults.isEmpty() && (next = take(own)) != null; ) {
            next.read(this);
          }
        }
        file = files.size();
        if (faults.isEmpty()) {
          sink.finish();
        }
      } catch (IOException | RuntimeException | Error e) {
        faults.add(new Fault(file, piece, e));
      }
    }

    private @Nullable OpenFile choose() {
      synchronized (open) {
        if (nextFile.get() < files.size()) {
          var fresh = new OpenFile(nextFile.getAndIncrement());
          open.add(fresh);
          return fresh;
        }
        return open.stream()
            .min(Comparator.comparingInt(other -> other.lock.getQueueLength()))
            .orElse(null);
      }
    }

    private Part.@Nullable Piece take(OpenFile own) throws IOException {
      own.lock.lock();
      Part.Piece next = null;
      try {
        piece = own.pieces++;
        if (!own.ended) {
          own.part = own.part == null ? opener.open(files.get(own.index)) : own.part;
          next = own.part.next();
        }
        return next;
      } finally {
        try {
          if (next == null && !own.ended) {
            own.close();
          }
        } finally {
          own.lock.unlock();
        }
      }
    }

    @Override
    public RowBuilder tags() {
      return tags;
    }

    @Override
    public void row(long place, byte[] key) {
      deadlines.apply(tags, files.get(file).format());
      tags.writeRow(key, row.length(0));
      sink.row(file, place, row.array(), row.length());
    }

    @Override
    public boolean takesUnparsed(long place, byte[] line, int offset, int length) {
      return !deadlines.alters(files.get(file).format())
          && sink.takesUnparsed(file, place, line, offset, length);
    }

    @Override
    public void deletion(long place, byte[] key) {
      // For its check of the key.
      tags.writeRow(key, row.length(0));
      sink.deletion(file, place, key);
    }
  }
}
