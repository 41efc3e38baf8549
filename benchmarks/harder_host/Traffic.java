import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Shape;
import io.tidemark.rig.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Traffic URLS CREDENTIALS ROWS RATE. Fills the tables of `rig harder`, and sends so many changes a
 * second. Every second it prints the longest that a write has waited, in milliseconds.
 */
public class Traffic {
  private static final AtomicLong LONGEST_NANOS = new AtomicLong();

  record Table(String name, Workload workload, int rate) {}

  public static void main(String[] args) throws InterruptedException {
    int rows = Integer.parseInt(args[2]);
    int tenth = Integer.parseInt(args[3]) / 10;
    var tables = new ArrayList<Table>();
    tables.add(new Table("users", new Workload(1, rows), 8 * tenth));
    tables.add(new Table("ids", new Workload(2, rows, Shape.SMALL), tenth));
    tables.add(new Table("caps", new Workload(3, 20_000, Shape.SEGMENTS, true), tenth));
    tables.add(new Table("campaigns", new Workload(4, 1000), 20));
    for (int i = 1; i <= 6; i++) {
      tables.add(new Table("idle-" + i, new Workload(4 + i, 1000), 1));
    }
    var writers = new LinkedHashMap<Table, Writer>();
    for (Table table : tables) {
      var builder = Writer.builder().origins(List.of(args[0].split(","))).table(table.name);
      writers.put(table, builder.credentials(Path.of(args[1])).connect());
    }
    writers.entrySet().parallelStream()
        .forEach(each -> fill(each.getKey().workload, each.getValue()));
    System.out.println("filled");
    writers.forEach((table, writer) -> Thread.ofPlatform().start(() -> send(table, writer)));
    while (true) {
      Thread.sleep(1000);
      System.out.println(LONGEST_NANOS.getAndSet(0) / 1_000_000);
    }
  }

  private static void fill(Workload workload, Writer writer) {
    for (int from = 0; from < workload.rows(); from += 200) {
      writer.write(
          IntStream.range(from, Math.min(from + 200, workload.rows()))
              .parallel()
              .mapToObj(row -> Change.put(workload.key(row), workload.initialRow(row)))
              .toList());
    }
    writer.write().join();
  }

  /** A busy table gets a write every 2 ms. */
  private static void send(Table table, Writer writer) {
    int each = Math.max(1, table.rate / 500);
    long start = System.nanoTime();
    for (long sent = 0; ; sent += each) {
      long due = start + sent * 1_000_000_000 / table.rate;
      LockSupport.parkNanos(due - System.nanoTime());
      List<Change> changes =
          LongStream.range(sent, sent + each).mapToObj(n -> Changes.of(table.workload, n)).toList();
      writer
          .write(changes)
          .thenRun(() -> LONGEST_NANOS.accumulateAndGet(System.nanoTime() - due, Math::max));
    }
  }
}
