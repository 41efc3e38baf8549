package io.tidemark.transfer.upload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.publish.Merged;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Failures;
import io.tidemark.core.HeapShare;
import io.tidemark.core.Limits;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.Lines;
import io.tidemark.formats.RowJson;
import io.tidemark.formats.table.RowSink;
import io.tidemark.formats.table.TableFile;
import io.tidemark.formats.table.TableOptions;
import io.tidemark.formats.table.TableReader;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.WholeLines;
import io.tidemark.transfer.upload.MergeBucket.Kind;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a job's lines, which name only its own tags, into the whole rows of a build of changed
 * rows. It joins them with the cut's export by way of temporary files, so neither need fit in
 * memory.
 */
public final class Merge implements Closeable {
  private static final int BUCKETS = 256;
  private static final int BLOCK_BYTES = 1 << 20;

  /** For a filter of 16 MiB, which spares the disk most rows that the job does not name. */
  private static final int FILTER_WORDS = 1 << 21;

  /** An origin may first have to sort hours of log, and says nothing meanwhile. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final List<TableFile> files;
  private final List<byte[]> replaced;
  private final Path folder;
  private final Path result;
  private final List<MergeBucket> buckets = new ArrayList<>();

  /** The job's lines without their values. */
  private final MergeBucket named;

  private final AtomicLongArray filter = new AtomicLongArray(FILTER_WORDS);
  private final AtomicLongArray rowsByFile;
  private final LongAdder digest = new LongAdder();
  private final int cores = Runtime.getRuntime().availableProcessors();

  /** The merged rows, as one file of JSON Lines. */
  public record Rows(TableFile file, long count) {}

  /**
   * @param replaced prefixes under which a row keeps only the tags that its line gives
   */
  public Merge(List<TableFile> files, List<String> replaced) throws IOException {
    this.files = files;
    this.replaced = replaced.stream().map(prefix -> prefix.getBytes(UTF_8)).toList();
    rowsByFile = new AtomicLongArray(files.size());
    folder = Files.createTempDirectory("tidemark-merge-");
    result = folder.resolve("merged.jsonl");
    folder.toFile().deleteOnExit();
    result.toFile().deleteOnExit();
    named = new MergeBucket(folder.resolve("named"));
  }

  /**
   * @param expected how many lines the files must hold, if that is known
   * @param checksParts whether to look for gaps among them
   */
  public void readJob(TableOptions options, @Nullable Long expected, boolean checksParts)
      throws IOException {
    for (int i = 0; i < BUCKETS; i++) {
      buckets.add(new MergeBucket(folder.resolve("bucket-" + i)));
    }
    new TableReader(files, options).read(cores, Sink::new);
    long rows = IntStream.range(0, files.size()).mapToLong(rowsByFile::get).sum();
    if (expected != null && rows != expected) {
      throw new Failure("the files hold %d rows, but %d were expected".formatted(rows, expected));
    } else if (checksParts) {
      NumberedParts.check(files.stream().map(TableFile::path).toList(), rowsByFile::get);
    }
  }

  private final class Sink implements RowSink {
    @Override
    public void row(int file, long place, byte[] row, int length) {
      var in = new Decoder(row, 0, length);
      byte[] key = in.bytes();
      digest.add(Shards.hash(row, 0, length));
      note(file, key).add(Kind.ROW, file, place, row, 0, length);
      var names = new Tags.Builder();
      for (var tag = new TagCursor().reset(row, in.offset(), length - in.offset()); tag.next(); ) {
        names.put(tag.name(), new byte[0]);
      }
      replaced.stream()
          .filter(prefix -> prefix.length <= Limits.TAG_NAME_BYTES)
          .forEach(prefix -> names.put(prefix, new byte[] {UploadBlock.PREFIX}));
      if (in.hasMore() || !replaced.isEmpty()) {
        name(Kind.ROW, key, names.build());
      }
    }

    @Override
    public void deletion(int file, long place, byte[] key) {
      digest.add(~Shards.hash(key, 0, key.length));
      note(file, key).add(Kind.DELETION, file, place, key, 0, key.length);
      name(Kind.DELETION, key, Tags.EMPTY);
    }

    private void name(Kind kind, byte[] key, Tags names) {
      Encoder row = new Encoder().bytes(key).raw(names.encoded());
      named.add(kind, 0, 0, row.array(), 0, row.length());
    }

    private MergeBucket note(int file, byte[] key) {
      long hash = Shards.hash(key, 0, key.length);
      rowsByFile.incrementAndGet(file);
      filter.accumulateAndGet(word(hash), 1L << hash, (bits, bit) -> bits | bit);
      return bucket(hash);
    }
  }

  private static int word(long hash) {
    return (int) (hash >>> 6) & (FILTER_WORDS - 1);
  }

  private MergeBucket bucket(long hash) {
    return buckets.get(Shards.of(hash) % BUCKETS);
  }

  /** Comes after {@link #readJob}. */
  public Merged summary() {
    return new Merged(
        digest.sum() + replaced.stream().mapToLong(it -> Shards.hash(it, 0, it.length)).sum(),
        replaced.stream().map(prefix -> new String(prefix, UTF_8)).toList());
  }

  /** Comes after {@link #readJob}. */
  public Rows layOverCut(Origins origins, StampFile stamp) throws IOException {
    long largest = buckets.stream().mapToLong(MergeBucket::heapBytes).max().orElseThrow();
    readCut(origins, stamp);
    long count;
    int threads = Math.clamp(HeapShare.FILES.bytes() / Math.max(1, largest), 1, cores);
    try (OutputStream out = Files.newOutputStream(result);
        var pool = Executors.newFixedThreadPool(threads)) {
      List<CompletableFuture<Long>> joins =
          buckets.stream()
              .map(bucket -> CompletableFuture.supplyAsync(() -> join(bucket, out), pool))
              .toList();
      count = joins.stream().mapToLong(Failures::join).sum();
    }
    return new Rows(TableFile.of(result, null), count);
  }

  /** Adds what each line names to a block, which {@code sender} must empty. */
  void sendNamed(UploadBlock block, Consumer<UploadBlock> sender) throws IOException {
    named.forEach(entry -> {
      block.addNamed(entry.bytes(), entry.kind() == Kind.DELETION);
      if (block.isFull()) {
        sender.accept(block);
      }
    });
    sender.accept(block);
  }

  private void readCut(Origins origins, StampFile stamp) {
    Call export =
        WholeLines.counted(Call.get("/v1/export"))
            .query("at", stamp.position())
            .query("log_id", stamp.logId())
            .query("chain", stamp.chain())
            .query("point", stamp.point())
            .query("cut", stamp.cut())
            .patience(PATIENCE);
    try (Reply reply = origins.open(export)) {
      Lines lines = Lines.ofTable(WholeLines.of(reply), BLOCK_BYTES);
      for (Lines.Block block; (block = lines.next()) != null; ) {
        block.forEach((_, bytes, offset, length) -> {
          byte[] key = RowJson.keyOfExported(bytes, offset, length);
          long hash = Shards.hash(key, 0, key.length);
          if ((filter.get(word(hash)) & 1L << hash) != 0) {
            bucket(hash).add(Kind.EXPORTED, 0, 0, bytes, offset, length);
          }
        });
      }
    } catch (IOException e) {
      throw new Failure(
          "the cut's rows did not all come (%s), so nothing was published: run the command again"
              .formatted(Failures.describe(e)),
          e);
    }
  }

  private long join(MergeBucket bucket, OutputStream out) {
    try (bucket) {
      return new MergeJoin(files, replaced, block -> append(block, out)).run(bucket);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void append(ByteArrayOutputStream block, OutputStream out) {
    try {
      block.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    for (MergeBucket bucket : buckets) {
      bucket.close();
    }
    named.close();
    Files.deleteIfExists(result);
    Files.deleteIfExists(folder);
  }
}
