import static java.util.stream.Collectors.joining;

import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Row;
import io.tidemark.store.ViewExpiredException;
import java.nio.file.Path;
import java.util.Arrays;

/** As reader.py. */
public final class Reader {
  public static void main(String[] args) throws Exception {
    try (Subscriber tables = Subscriber.attach(Path.of(args[0]))) {
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        IO.println(read(tables, line.split(" ")).replace('\'', '"'));
      }
    }
  }

  private static String read(Subscriber tables, String[] words) throws InterruptedException {
    try (View view = tables.table(words[0]).view()) {
      Thread.sleep(Long.parseLong(words[1]));
      var keys = Arrays.stream(words).skip(2);
      String rows = keys.map(key -> "'" + key + "':" + json(view.get(key))).collect(joining(","));
      var staleness = view.staleness();
      Long millis = staleness.known() ? staleness.millis() : null;
      return "{'rows':{%s},'version':%s,'position':%s,'time':%s,'staleness_ms':%s}"
          .formatted(rows, view.version(), view.position(), view.time(), millis);
    } catch (NotReadyException e) {
      return "{'error':'not_ready'}";
    } catch (NotHeldException e) {
      return "{'error':'not_held'}";
    } catch (DivergedException e) {
      return "{'error':'diverged'}";
    } catch (ViewExpiredException e) {
      return "{'error':'expired'}";
    }
  }

  private static String json(Row row) {
    if (row == null) {
      return "null";
    }
    return row.tags().toMap().keySet().stream()
        .map(name -> "'%s':['%s',%s]".formatted(name, row.tag(name), deadline(row, name)))
        .collect(joining(",", "{", "}"));
  }

  private static Long deadline(Row row, String name) {
    return row.deadline(name) == Long.MAX_VALUE ? null : row.deadline(name);
  }
}
