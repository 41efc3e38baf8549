package io.tidemark.rig.workload;

import io.tidemark.core.row.Deadlines;
import io.tidemark.net.Urgency;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Generated rows and operations in the JSON forms that the product takes. */
public final class JsonLines {
  private JsonLines() {}

  /**
   * Writes a table as part files, a thread to each.
   *
   * @param rows gives the row for a key's number, or null
   */
  public static List<Path> writeTable(
      Workload workload, IntFunction<@Nullable Map<String, String>> rows, Path folder, int parts)
      throws IOException {
    return writeShare(workload, rows, folder, parts, 0, 1);
  }

  /** Writes the part files that fall to one of so many machines, counted from 0. */
  public static List<Path> writeShare(
      Workload workload,
      IntFunction<@Nullable Map<String, String>> rows,
      Path folder,
      int parts,
      int machine,
      int machines)
      throws IOException {
    Files.createDirectories(folder);
    var files =
        IntStream.range(0, parts).mapToObj(i -> folder.resolve("part-" + i + ".jsonl")).toList();
    // A real pipeline runs elsewhere, so this one must not delay the traffic that is measured.
    try (var pool = Executors.newThreadPerTaskExecutor(Urgency.BULK.threads("build-"))) {
      IntStream.range(0, parts)
          .mapToObj(part ->
              CompletableFuture.runAsync(
                  () ->
                      writePart(
                          workload,
                          rows,
                          files.get(part),
                          machine * parts + part,
                          machines * parts),
                  pool))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return files;
  }

  private static void writePart(
      Workload workload,
      IntFunction<@Nullable Map<String, String>> rows,
      Path file,
      int part,
      int parts) {
    try (var out = Files.newBufferedWriter(file)) {
      var line = new StringBuilder();
      for (int key = part; key < workload.keys(); key += parts) {
        Map<String, String> row = rows.apply(key);
        if (row != null) {
          line.setLength(0);
          appendTags(line.append("{\"key\":\"").append(workload.key(key)).append('"'), row);
          out.append(line.append("}\n"));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The workload's operation with this number, as one JSON object. */
  public static String change(Workload workload, long number) {
    Operation operation = workload.operation(number);
    var json = new StringBuilder("{\"op\":\"");
    json.append(operation.kind().name().toLowerCase(Locale.ROOT));
    json.append("\",\"key\":\"").append(workload.key(operation.key())).append('"');
    String names = '"' + String.join("\",\"", operation.tags().keySet()) + '"';
    switch (operation.kind()) {
      case PUT, SET_TAGS -> appendTags(json, operation.tags());
      case REMOVE_TAGS -> json.append(",\"names\":[").append(names).append(']');
      case INCREMENT -> json.append(",\"name\":" + names + ",\"by\":" + operation.by());
      case DELETE -> {}
    }
    int ttl = workload.ttl(number);
    if (ttl > 0) {
      json.append(",\"ttl\":\"").append(ttl).append("s\"");
    }
    return json.append('}').toString();
  }

  private static void appendTags(StringBuilder json, Map<String, String> tags) {
    json.append(",\"tags\":{");
    tags.forEach((name, value) ->
        json.append('"').append(name).append("\":\"").append(TimedTags.value(value)).append("\","));
    json.setLength(json.length() - (tags.isEmpty() ? 0 : 1));
    json.append('}');
    String opening = ",\"expires\":{\"";
    String next = opening;
    for (var tag : tags.entrySet()) {
      long deadline = TimedTags.deadline(tag.getValue());
      if (deadline != Deadlines.NEVER) {
        json.append(next).append(tag.getKey()).append("\":").append(deadline);
        next = ",\"";
      }
    }
    json.append(next.equals(opening) ? "" : "}");
  }
}
