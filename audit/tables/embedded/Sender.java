import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Gives each line's write to its table's {@link Writer}, awaits none, and prints the answers. */
public final class Sender {
  public static void main(String[] args) {
    var builder = Writer.builder().origins(List.of(args[0].split(",")));
    builder.credentials(Path.of(args[1])).timeout(Duration.ofMinutes(10));
    var writers = new HashMap<String, Writer>();
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      JsonNode write = JsonMapper.shared().readTree(line);
      var answer = JsonMapper.shared().createObjectNode().set("id", write.get("id"));
      writers
          .computeIfAbsent(write.get("table").asString(), table -> builder.table(table).connect())
          .write(write.get("changes").valueStream().map(Sender::timedChange).toList())
          .thenApply(s -> answer.put("status", 200).put("first", s.first()).put("last", s.last()))
          .exceptionally(e -> answer.put("status", 0).put("error", e.toString()))
          .thenAccept(IO::println);
    }
  }

  private static Change timedChange(JsonNode json) {
    if (json.has("ttl")) {
      return change(json).withTtl(Duration.parse("PT" + json.get("ttl").asString()));
    }
    return json.path("expires").isNumber()
        ? change(json).withDeadline(Instant.ofEpochSecond(json.get("expires").asLong()))
        : change(json);
  }

  private static Change change(JsonNode json) {
    String key = json.get("key").asString();
    var names = json.path("names").valueStream().map(JsonNode::asString);
    return switch (json.get("op").asString()) {
      case "put" -> Change.put(key.getBytes(UTF_8), tags(json));
      case "set_tags" -> Change.setTags(key.getBytes(UTF_8), tags(json));
      case "remove_tags" -> Change.removeTags(key, names.toArray(String[]::new));
      case "increment" -> Change.increment(key, json.get("name").asString(), json.get("by").asLong());
      case "erase" -> Change.erase(key);
      default -> Change.delete(key);
    };
  }

  private static Tags tags(JsonNode json) {
    var tags = new Tags.Builder();
    for (var tag : json.get("tags").properties()) {
      long deadline = json.path("expires").path(tag.getKey()).longValueOpt().orElse(Long.MAX_VALUE);
      tags.put(tag.getKey().getBytes(UTF_8), tag.getValue().asString().getBytes(UTF_8), deadline);
    }
    return tags.build();
  }
}
