package io.tidemark.reads;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import io.tidemark.reads.stores.Contender;
import io.tidemark.reads.stores.MapStore;
import io.tidemark.reads.stores.Wanted;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/** The JMH benchmarks. They run in the JVM that loaded the store, as loading takes minutes. */
@State(Scope.Thread)
public class Lookups {
  /** What the benchmarks read. The strings are the requests' keys, already hashed. */
  record Subject(Contender store, Requests requests, String[] strings, Wanted wanted) {}

  static volatile @Nullable Subject subject;

  /**
   * What the readers alone allocated and spent in the latest iteration, which JMH's profiler cannot
   * tell.
   */
  static final LongAdder ALLOCATED_BYTES = new LongAdder();

  static final LongAdder CPU_NANOS = new LongAdder();
  static final LongAdder LOOKUPS = new LongAdder();

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final byte[] TAG = Dataset.TAG.getBytes(UTF_8);

  private static final int BATCH = 16;

  private final byte[][] batchKeys = new byte[BATCH][];
  private final long[] batchAnswers = new long[BATCH];
  private final byte[] buffer = new byte[Contender.BUFFER_BYTES];
  private Contender store;
  private Contender.Reader reader;
  private Contender.Matcher matcher;
  private Requests requests;
  private String[] strings;
  private long count;
  private long countBefore;
  private long bytesBefore;
  private long cpuNanosBefore;

  @Setup(Level.Trial)
  public void connect() throws IOException {
    Subject given = Objects.requireNonNull(subject);
    store = given.store;
    reader = store.reader();
    matcher = reader.matcher(given.wanted);
    requests = given.requests;
    strings = given.strings;
    // Starts elsewhere each time, or threads would find each other's rows in the cache.
    count = ThreadLocalRandom.current().nextInt(Requests.COUNT);
  }

  @Setup(Level.Iteration)
  public void startIteration() {
    resetCounts();
    startCounting();
  }

  static void resetCounts() {
    ALLOCATED_BYTES.reset();
    LOOKUPS.reset();
    CPU_NANOS.reset();
  }

  void startCounting() {
    cpuNanosBefore = THREADS.getCurrentThreadCpuTime();
    countBefore = count;
    bytesBefore = THREADS.getCurrentThreadAllocatedBytes();
  }

  @TearDown(Level.Iteration)
  public void stopCounting() {
    ALLOCATED_BYTES.add(THREADS.getCurrentThreadAllocatedBytes() - bytesBefore);
    CPU_NANOS.add(THREADS.getCurrentThreadCpuTime() - cpuNanosBefore);
    LOOKUPS.add(count - countBefore);
  }

  private int next() {
    return (int) count++ & (Requests.COUNT - 1);
  }

  /** Finds a row, and reads none of it. */
  @Benchmark
  public void find() throws Exception {
    int request = next();
    Requests.checkPresent(requests.rowPrints[request], reader.has(requests.keys[request]));
  }

  /** Copies a whole row. */
  @Benchmark
  public void row() throws Exception {
    int request = next();
    Requests.check(requests.rowPrints[request], buffer, reader.row(requests.keys[request], buffer));
  }

  /** Copies one tag. */
  @Benchmark
  public void tag() throws Exception {
    int request = next();
    Requests.check(
        requests.tagPrints[request], buffer, reader.tag(requests.keys[request], TAG, buffer));
  }

  /** Looks for 20 tags, and reads those that it finds as numbers. */
  @Benchmark
  public void match() throws Exception {
    int request = next();
    Requests.check(
        requests.matchPrints[request], Dataset.fingerprint(matcher.match(requests.keys[request])));
  }

  /** As {@link #match}, for {@link #BATCH} keys in one call. */
  @Benchmark
  @OperationsPerInvocation(BATCH)
  public void batch() throws Exception {
    long first = count;
    for (int i = 0; i < BATCH; i++) {
      batchKeys[i] = requests.keys[next()];
    }
    matcher.matchAll(batchKeys, batchAnswers);
    for (int i = 0; i < BATCH; i++) {
      Requests.check(
          requests.matchPrints[(int) (first + i) & (Requests.COUNT - 1)],
          Dataset.fingerprint(batchAnswers[i]));
    }
  }

  @Benchmark
  public void findByString() {
    int request = next();
    Requests.checkPresent(
        requests.rowPrints[request], ((MapStore) store).get(strings[request]) != null);
  }

  @Benchmark
  public void rowByString() {
    int request = next();
    Requests.check(
        requests.rowPrints[request],
        buffer,
        Contender.Reader.copy(((MapStore) store).get(strings[request]), buffer));
  }
}
