package io.tidemark.core.io;

import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.codec.Rope;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One folder of a node's disk. Safe on any thread; every call may block. */
public interface Disk {
  /** An open file. What is written may be lost, in any part, until {@link #sync}. */
  interface File extends Closeable {
    long size() throws IOException;

    /** Reads exactly {@code length} bytes, or throws. */
    default byte[] read(long position, int length) throws IOException {
      byte[] bytes = new byte[length];
      read(position, bytes, length);
      return bytes;
    }

    /** The same, into the start of an array. */
    void read(long position, byte[] into, int length) throws IOException;

    void write(long position, byte[] bytes, int offset, int length) throws IOException;

    void truncate(long size) throws IOException;

    /**
     * After a failure, what was written may still be read, even by a later process, while no later
     * sync writes it. It is durable only once it has been written again.
     */
    void sync() throws IOException;

    /**
     * As {@link #sync}, but may leave out the file's times, which spares an overwrite the file
     * system's own journal. An interrupt may close the file.
     */
    default void syncData() throws IOException {
      sync();
    }

    /** Writes a stretch again as it reads, so that the next {@link #sync} covers it. */
    default void rewrite(long position, long length) throws IOException {
      byte[] step = new byte[(int) Math.min(length, 1 << 20)];
      for (long done = 0; done < length; done += step.length) {
        int count = (int) Math.min(step.length, length - done);
        read(position + done, step, count);
        write(position + done, step, 0, count);
      }
    }
  }

  /** A folder inside this one, made when a file is first opened in it. */
  Disk folder(String name);

  /**
   * A number for this folder on this machine. A folder that is emptied keeps it, and a copy has
   * another. It does not block.
   */
  default long place() {
    return 0;
  }

  /** The names of the files here, sorted. */
  List<String> list() throws IOException;

  /** The names of the folders here, sorted. */
  List<String> folders() throws IOException;

  /** Deletes a folder inside this one with all that it holds, if it is there. */
  void deleteFolder(String name) throws IOException;

  /** Deletes all that this folder holds. */
  default void clear() throws IOException {
    for (String file : list()) {
      deleteInSteps(file);
    }
    for (String folder : folders()) {
      deleteFolder(folder);
    }
  }

  boolean exists(String name) throws IOException;

  /** Opens a file, creating it if it is missing. */
  File open(String name) throws IOException;

  /** Renames in one step, replacing any file of that name. */
  void rename(String from, String to) throws IOException;

  /** Deletes a file, if it is there. */
  void delete(String name) throws IOException;

  /** Deletes a file that may hold gigabytes: see {@link #unlink}. */
  default void deleteInSteps(String name) throws IOException {
    unlink(name).run();
  }

  /**
   * Deletes a file's name at once, and returns the slow rest of the work, which must be run: to
   * free its room from the end, a step at a time. Freeing gigabytes at once would hold up every
   * other sync on the disk, such as the Raft log's. A new file of that name is not touched. A power
   * loss may bring back the old one's start.
   */
  default Runnable unlink(String name) throws IOException {
    if (!exists(name)) {
      return () -> {};
    }
    File file;
    try {
      file = open(name);
    } catch (IOException _) {
      // A file that cannot be opened must still go.
      delete(name);
      return () -> {};
    }
    try {
      delete(name);
    } catch (IOException e) {
      file.close();
      throw e;
    }
    return () -> shrinkAndClose(file);
  }

  private static void shrinkAndClose(File file) {
    long stepBytes = 16 << 20;
    try (file) {
      for (long left = file.size() - stepBytes; left > 0; left -= stepBytes) {
        file.truncate(left);
        file.sync();
      }
    } catch (IOException _) {
      // A full disk may refuse a step. Closing has freed the rest.
    }
  }

  /** Makes earlier creations, renames and deletions durable. */
  void sync() throws IOException;

  long freeBytes() throws IOException;

  /** Throws unless the disk takes a write of this size. */
  default void probe(int bytes) throws IOException {
    String name = "probe";
    try (File file = open(name)) {
      file.write(0, new byte[bytes], 0, bytes);
      file.sync();
    } finally {
      delete(name);
    }
  }

  /**
   * Reads from a file of this folder. Null means a bad sector, which is damage like a wrong
   * checksum: the read failed both before and after a write that the disk took.
   *
   * @throws IOException if the whole disk fails, which says nothing about the file
   */
  default byte @Nullable [] readUnlessBad(File file, long position, int length) throws IOException {
    try {
      return file.read(position, length);
    } catch (IOException _) {
      probe(1);
    }
    try {
      return file.read(position, length);
    } catch (IOException _) {
      return null;
    }
  }

  /** The same for the start of a file, which is empty if it is missing. */
  default byte @Nullable [] readUnlessBad(String name, int mostBytes) throws IOException {
    if (!exists(name)) {
      return new byte[0];
    }
    try (File file = open(name)) {
      return readUnlessBad(file, 0, (int) Math.min(file.size(), mostBytes));
    }
  }

  /** Replaces a small file durably and in one step, with a checksum behind its content. */
  default void save(String name, byte[] content) throws IOException {
    save(name, new byte[0], Rope.of(content));
  }

  /** The same for a large content behind a head, which it copies only a step at a time. */
  default void save(String name, byte[] head, Rope rest) throws IOException {
    int stepBytes = 1 << 20;
    var hash = Shards.KEY_HASHER.hashStream();
    var out = new Encoder().raw(head);
    try (File file = open(name + ".new")) {
      file.truncate(0);
      long position = 0;
      int done = 0;
      do {
        Rope step = rest.slice(done, stepBytes);
        done += step.length();
        out.raw(step.toBytes());
        hash.putBytes(out.array(), 0, out.length());
        if (done == rest.length()) {
          out.i64(hash.getAsLong());
        }
        file.write(position, out.array(), 0, out.length());
        position += out.length();
        out.length(0);
      } while (done < rest.length());
      file.sync();
    }
    rename(name + ".new", name);
    sync();
  }

  /**
   * Reads what {@link #save} wrote, or returns null if there is no such file.
   *
   * @throws MalformedException if the file is damaged
   */
  default byte @Nullable [] load(String name) throws IOException {
    if (!exists(name)) {
      return null;
    }
    try (File file = open(name)) {
      int size = Math.toIntExact(file.size());
      byte[] bytes = readUnlessBad(file, 0, size);
      if (bytes == null) {
        throw new MalformedException(name + " lies on a bad sector");
      }
      var in = new Decoder(bytes);
      byte[] content = in.raw(Math.max(0, size - Long.BYTES));
      Decoder.require(in.i64() == Shards.hash(content, 0, content.length), name + " is damaged");
      return content;
    }
  }
}
