import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Shape;
import io.tidemark.rig.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Traffic URLS CREDENTIALS ROWS. Fills the tables of `rig harder`, and sends 20,000 changes a
 * second.
 */
public class Traffic {
  record Table(String name, Workload workload, int rate) {}

  public static void main(String[] args) {
    int rows = Integer.parseInt(args[2]);
    var tables = new ArrayList<Table>();
    tables.add(new Table("users", new Workload(1, rows), 16_000));
    tables.add(new Table("ids", new Workload(2, rows, Shape.SMALL), 2_000));
    tables.add(new Table("caps", new Workload(3, 20_000, Shape.SEGMENTS, true), 2_000));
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
      LockSupport.parkNanos(start + sent * 1_000_000_000 / table.rate - System.nanoTime());
      writer.write(
          LongStream.range(sent, sent + each)
              .mapToObj(n -> Changes.of(table.workload, n))
              .toList());
    }
  }
}
