import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Flood URL KIND ROWS FIRST END. Saves the writes with these numbers, each of 2,000 changes, as fast
 * as it can.
 *
 * <p>{@code rig} is the rig's workload, and each write also adds 1 to the row {@code writes}. With
 * {@code rounds}, write W goes to block W mod (ROWS / 100) of the keys. It adds 1 to each one's
 * {@code seen} 19 times, and sets its {@code round} to W / (ROWS / 100).
 */
public class Flood {
  private static final int CHANGES = 2000;
  private static final int BLOCK = 100;
  private static final int WRITERS = 4;

  public static void main(String[] args) throws InterruptedException {
    int rows = Integer.parseInt(args[2]);
    LongFunction<List<Change>> writes = args[1].equals("rig") ? rig(rows) : rounds(rows);
    var threads = new ArrayList<Thread>();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      failure.printStackTrace();
      System.exit(1);
    });
    for (int i = 0; i < WRITERS; i++) {
      int own = i;
      // A block has one writer, which keeps its rounds in order.
      LongStream numbers =
          LongStream.range(Long.parseLong(args[3]), Long.parseLong(args[4]))
              .filter(number -> number % WRITERS == own);
      threads.add(Thread.ofPlatform().start(() -> send(args[0], numbers, writes)));
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static void send(String url, LongStream numbers, LongFunction<List<Change>> writes) {
    var builder = Writer.builder().origins(List.of(url)).timeout(Duration.ofMinutes(5));
    try (Writer writer = builder.queueBytes(1 << 20).connect()) {
      numbers.forEach(number -> writer.write(writes.apply(number)));
    }
  }

  private static LongFunction<List<Change>> rig(int rows) {
    var workload = new Workload(1, rows);
    return number ->
        Stream.concat(
                LongStream.range(number * CHANGES + 1, (number + 1) * CHANGES)
                    .mapToObj(each -> Changes.of(workload, each)),
                Stream.of(Change.increment("writes", "seen", 1)))
            .toList();
  }

  private static LongFunction<List<Change>> rounds(int rows) {
    List<Change> increments =
        IntStream.range(0, rows).mapToObj(row -> Change.increment("u" + row, "seen", 1)).toList();
    return number -> {
      int first = (int) (number % (rows / BLOCK)) * BLOCK;
      List<Change> block = increments.subList(first, first + BLOCK);
      var changes = new ArrayList<Change>(CHANGES);
      var round = Change.setTags("u", Map.of("round", "" + number / (rows / BLOCK))).tags();
      block.forEach(change -> changes.add(Change.setTags(change.key(), round)));
      while (changes.size() < CHANGES) {
        changes.addAll(block);
      }
      return changes;
    };
  }
}
