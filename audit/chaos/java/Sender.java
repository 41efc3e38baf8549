import io.tidemark.client.RefusedException;
import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * Sends each line of its input as a write, with no wait for the answer. Tabs part its table, id and
 * changes.
 */
public final class Sender {
  public static void main(String[] args) {
    var writers = new HashMap<String, Writer>();
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      String[] parts = line.split("\t");
      String who = "'table':'%s','id':'%s','t0':%s".formatted(parts[0], parts[1], Recorder.now());
      writers
          .computeIfAbsent(parts[0], table -> connect(args[0], table))
          .write(Arrays.stream(parts).skip(2).map(Sender::change).toList())
          .whenComplete(
              (saved, thrown) -> {
                if (saved != null) {
                  Recorder.add(
                      "answer",
                      who,
                      "'code':200,'first':%s,'last':%s",
                      saved.first(),
                      saved.last());
                } else {
                  failed(who, thrown instanceof CompletionException ? thrown.getCause() : thrown);
                }
              });
    }
    writers.values().forEach(Writer::close);
  }

  private static Writer connect(String origins, String table) {
    var builder = Writer.builder().origins(List.of(origins.split(","))).table(table);
    Recorder.credentials().ifPresent(builder::credentials);
    return (table.equals("ids") ? builder : builder.timeout(Duration.ofSeconds(5))).connect();
  }

  private static void failed(String who, Throwable cause) {
    String code =
        cause instanceof RefusedException e
            ? "%s,'refused':true,'error':'%s'".formatted(e.status(), e.code())
            : "0";
    Recorder.add("answer", who, "'code':%s,'message':'%s'", code, Recorder.text(cause));
  }

  /** Its words are the operation, the key, a ttl or deadline or nothing, and the operands. */
  private static Change change(String text) {
    String[] words = text.split(" ", -1);
    String key = words[1];
    String life = words[2];
    var tags = new HashMap<String, String>();
    for (int i = 3; i + 1 < words.length; i += 2) {
      tags.put(words[i], words[i + 1]);
    }
    Change change =
        switch (words[0]) {
          case "put" -> Change.put(key, tags);
          case "set_tags" -> Change.setTags(key, tags);
          case "remove_tags" -> Change.removeTags(key, Arrays.copyOfRange(words, 3, words.length));
          case "increment" -> Change.increment(key, words[3], Long.parseLong(words[4]));
          case "erase" -> Change.erase(key);
          case "unerase" -> Change.unerase(key);
          default -> Change.delete(key);
        };
    if (life.endsWith("s")) {
      return change.withTtl(Duration.parse("PT" + life));
    }
    return life.isEmpty()
        ? change
        : change.withDeadline(Instant.ofEpochSecond(Long.parseLong(life)));
  }
}
