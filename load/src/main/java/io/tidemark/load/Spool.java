package io.tidemark.load;

import io.tidemark.api.write.WriteSize;
import io.tidemark.core.Change;
import io.tidemark.core.Failures;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Lines;
import io.tidemark.transfer.Failure;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Holds parsed changes until the whole input is known to be good, which may be more than fits in
 * memory. The file is unlinked as it is opened, so even a kill leaves no rows behind.
 */
public final class Spool implements Closeable {
  /** Takes a change with the number of its line. */
  public interface Visitor {
    void change(long line, Change change);
  }

  private record Parsing(int bytes, CompletableFuture<List<Sender.Line>> lines) {}

  private static final int BLOCK_BYTES = 256 << 10;
  private static final int AHEAD_BYTES = 8 * BLOCK_BYTES;

  private final FileChannel file;
  private final DataOutputStream out;
  private final Encoder encoded = new Encoder();
  private final WriteSize size = new WriteSize();
  private boolean oneWrite = true;
  private boolean increments;
  private boolean erasures;
  private long count;
  private long lastLine;
  private byte[] first = {};
  private byte[] digest = {};

  public Spool() throws IOException {
    file = scratch();
    out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file), 1 << 16));
  }

  /** A temporary file with no name. */
  static FileChannel scratch() throws IOException {
    return FileChannel.open(
        Files.createTempFile("tidemark-write", null),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Takes the whole input. Throws {@link Failure} if any line is malformed. */
  public void fill(InputStream in) throws IOException {
    try {
      var hashed = new DigestInputStream(in, MessageDigest.getInstance("SHA-256"));
      parseAhead(new Lines(hashed, BLOCK_BYTES));
      digest = hashed.getMessageDigest().digest();
    } catch (FormatException e) {
      throw new Failure(e.getMessage() + "; nothing was saved", e);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** Parses on several cores. Of several faults, it throws the first. */
  private void parseAhead(Lines input) throws IOException {
    var ahead = new ArrayDeque<Parsing>();
    while (true) {
      Lines.Block block;
      try {
        block = input.next();
      } catch (FormatException e) {
        addParsed(ahead, 0);
        throw e;
      }
      if (block == null) {
        addParsed(ahead, 0);
        return;
      }
      ahead.add(new Parsing(block.length(), CompletableFuture.supplyAsync(() -> parse(block))));
      addParsed(ahead, AHEAD_BYTES);
    }
  }

  private void addParsed(Queue<Parsing> ahead, long bytesToLeave) {
    while (ahead.stream().mapToLong(Parsing::bytes).sum() > bytesToLeave) {
      Failures.join(ahead.remove().lines).forEach(line -> add(line.number(), line.change()));
    }
  }

  private static List<Sender.Line> parse(Lines.Block block) {
    var lines = new ArrayList<Sender.Line>();
    block.forEach(parsing((line, change) -> lines.add(new Sender.Line(line, change))));
    return lines;
  }

  static void parse(InputStream in, Visitor visitor) throws IOException {
    Lines.forEach(in, parsing(visitor));
  }

  private static Lines.Visitor parsing(Visitor visitor) {
    return (line, bytes, offset, length) ->
        visitor.change(line, ChangeJson.parse(bytes, offset, length));
  }

  /** The SHA-256 of the input's bytes. */
  byte[] digest() {
    return digest;
  }

  /** Half of the digest, as text. */
  String id() {
    return HexFormat.of().formatHex(digest, 0, digest.length / 2);
  }

  private void add(long line, Change change) {
    oneWrite = size.add(change);
    increments |= change.op() == Change.Op.INCREMENT;
    erasures |= change.op() == Change.Op.ERASE;
    count++;
    lastLine = line;
    change.encode(encoded.length(0));
    first = count == 1 ? encoded.toBytes() : first;
    try {
      out.writeLong(line);
      out.writeInt(encoded.length());
      out.write(encoded.array(), 0, encoded.length());
    } catch (IOException e) {
      throw new UncheckedIOException(
          "no room for a temporary copy of the input: " + e.getMessage(), e);
    }
  }

  long lastLine() {
    return lastLine;
  }

  public boolean fitsOneWrite() {
    return oneWrite;
  }

  public boolean hasErasures() {
    return erasures;
  }

  public boolean hasIncrements() {
    return increments;
  }

  /** The first change, encoded. */
  byte[] first() {
    return first;
  }

  public boolean isEmpty() {
    return count == 0;
  }

  public void replay(Visitor visitor) throws IOException {
    out.flush();
    var in =
        new DataInputStream(
            new BufferedInputStream(Channels.newInputStream(file.position(0)), 1 << 16));
    for (long left = count; left > 0; left--) {
      visitor.change(in.readLong(), Decoder.whole(in.readNBytes(in.readInt()), Change::decode));
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
