package io.tidemark.rig.timing;

import io.tidemark.formats.Json;
import io.tidemark.rig.workload.JsonLines;
import io.tidemark.rig.workload.Workload;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The inputs of one size.
 *
 * @param rows in the table, of about 1 KB each
 * @param changes in a file for {@code write}
 * @param batch the changes or keys in one request
 * @param tags in the row {@link #WIDE_KEY}, of about 100 bytes each
 */
record Inputs(int rows, int changes, int batch, int tags) {
  static final String WIDE_KEY = "wide";

  Workload workload() {
    return new Workload(1, rows);
  }

  void writeTable(Path folder) throws IOException {
    JsonLines.writeTable(workload(), workload()::initialRow, folder, 8);
  }

  void writeChanges(Path file) throws IOException {
    Files.write(file, changes(changes).toList());
  }

  /** One row in a hundred, with a tag that says which build it is of. */
  void writeChangedRows(Path file, int build) throws IOException {
    Workload workload = workload();
    try (var out = new BufferedOutputStream(Files.newOutputStream(file))) {
      for (int row = rows - 1; row >= 0; row -= 100) {
        var tags = new TreeMap<>(workload.initialRow(row));
        tags.put("build", String.valueOf(build));
        out.write(Json.bytes(Json.object("key", workload.key(row), "tags", tags)));
      }
    }
  }

  /** A body for {@code POST /v1/changes}. */
  String write(String writer, int seq) {
    String list = changes(batch).collect(Collectors.joining(","));
    return "{\"writer\":\"%s\",\"seq\":%d,\"changes\":[%s]}".formatted(writer, seq, list);
  }

  private Stream<String> changes(int count) {
    return IntStream.range(0, count).mapToObj(number -> JsonLines.change(workload(), number));
  }

  /** As many keys as a batch, but no more than one answer can hold. */
  List<String> keys() {
    return IntStream.range(0, Math.min(batch, 10_000)).mapToObj(workload()::key).toList();
  }

  List<String> tagNames() {
    return IntStream.range(0, tags).mapToObj(tag -> "tag-" + tag).toList();
  }

  /** The change that makes the wide row. */
  String putWide() {
    return tagNames().stream()
        .map(name -> "\"" + name + "\":\"" + "v".repeat(90) + "\"")
        .collect(
            Collectors.joining(
                ",", "{\"op\":\"put\",\"key\":\"" + WIDE_KEY + "\",\"tags\":{", "}}\n"));
  }
}
