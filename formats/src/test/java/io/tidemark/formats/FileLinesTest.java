package io.tidemark.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.Tags;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileLinesTest {
  @TempDir Path dir;

  private static Lines.Visitor into(Map<Long, String> lines) {
    return (number, bytes, offset, length) ->
        assertThat(lines.put(number, new String(bytes, offset, length, UTF_8))).isNull();
  }

  @Test
  void threadsFindTheLinesAndNumbersThatAStreamGives() throws Exception {
    List<String> pieces = List.of("\n", "\n", "\r\n", " ", "\uFEFF", "é", "{}", "x".repeat(70));
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      var text = new StringBuilder();
      random.ints(random.nextInt(300), 0, pieces.size()).forEach(i -> text.append(pieces.get(i)));
      Path file = Files.writeString(dir.resolve("rows"), text);
      var expected = new ConcurrentHashMap<Long, String>();
      try (var in = Files.newInputStream(file)) {
        Lines.forEach(in, into(expected));
      }

      var found = new ConcurrentHashMap<Long, String>();
      var reads = new ArrayList<Future<?>>();
      try (var threads = Executors.newVirtualThreadPerTaskExecutor();
          var lines = new FileLines(file, 1 + random.nextInt(100))) {
        for (FileLines.Range next; (next = lines.next()) != null; ) {
          FileLines.Range range = next;
          reads.add(
              threads.submit(() -> {
                range.read().forEach(into(found));
                return null;
              }));
        }
      }
      for (Future<?> read : reads) {
        read.get();
      }
      assertThat(found).as("seed " + seed).isEqualTo(expected);
    }
  }

  @Test
  void aFileThatShrinksFailsItsReadsAndLeavesNobodyWaiting() throws IOException {
    Path file = Files.writeString(dir.resolve("rows"), "a\n".repeat(100));
    try (var lines = new FileLines(file, 10)) {
      FileLines.Range range = lines.next();
      Files.writeString(file, "a\n");
      assertThatThrownBy(range::read).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void aRowWhoseNamesAreAllEscapedTwiceFitsALine() throws IOException {
    var lengths = new ArrayList<Integer>();
    Lines.forEach(
        new ByteArrayInputStream(new byte[12 * Limits.ROW_BYTES]),
        (_, _, _, length) -> lengths.add(length));
    assertThat(lengths).containsExactly(12 * Limits.ROW_BYTES);
  }

  @Test
  void theDeadlinesOfAFullRowAreReadBack() {
    var tags = new Tags.Builder();
    for (int i = 0; i < 340_000; i++) {
      tags.put(ByteBuffer.allocate(4).putInt(0xFF000000 + i).array(), new byte[0], 2_000_000_000L);
    }
    Change put = Change.put(new byte[] {'k'}, tags.build());
    var line = new ByteArrayOutputStream();
    try (var json = JsonStreams.generator(line)) {
      ChangeJson.writeFields(json.writeStartObject(), put);
      json.writeEndObject();
    }
    Change read =
        JsonStreams.whole(
            line.toByteArray(), 0, line.size(), in -> ChangeJson.readLogged(in, _ -> {}));
    assertThat(read.equals(put)).isTrue();
  }
}
