package io.tidemark.publish.upload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.Partitions;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.api.publish.UploadNames;
import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import io.tidemark.core.Tags;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.Made;
import io.tidemark.core.row.RowEditor;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Spill;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceivedTest {
  private final Random random = new Random(1);

  /** A second attempt gives the same names other ids. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void packedRowsTakeChangesAsTheirTextDoes(int attempts, @TempDir Path dir) throws IOException {
    try (var received = new Received(new Spill(dir))) {
      var models = new HashMap<String, RowEditor>();
      for (int attempt = 0; attempt < attempts; attempt++) {
        received.spill().startAgain();
        var names = new UploadNames(received.nameCount(), received::addNames);
        var block = new UploadBlock(new Fingerprints(), names);
        for (int i = 0; i < 500; i++) {
          EncodedRow row = EncodedRow.of(("u" + i).getBytes(UTF_8), Tags.of(tags(1 + i % 12, 20)));
          block.add(0, i, row.array(), row.length());
          models.put("u" + i, new RowEditor().load(row.array(), 0, row.length()));
        }
        for (byte[] slice : block.pack()) {
          received.spill().append(slice);
        }
      }
      var upload =
          new UploadedRows(
              new KnownRows(List.of(received), null), Groups.ALL, List.of(""), 500, false, true);

      models.forEach((key, model) -> {
        Rows rows = upload.read(Partitions.of(key.getBytes(UTF_8)));
        for (int round = 0; round < 6; round++) {
          var changes = new ArrayList<Change>();
          for (int left = 1 + random.nextInt(4); left > 0; left--) {
            changes.add(change(key));
            model.apply(changes.getLast());
          }
          rows.apply(changes);
          EncodedRow row = rows.get(EncodedRow.ofKey(key.getBytes(UTF_8)));

          assertThat(row.held().digest()).isEqualTo(Digest.ofRow(model.array(), 0, model.length()));
          assertThat(Arrays.copyOfRange(row.array(), row.offset(), row.offset() + row.length()))
              .isEqualTo(Arrays.copyOf(model.array(), model.length()));
        }
      });
    }
  }

  private Change change(String key) {
    return switch (random.nextInt(4)) {
      case 0 -> Change.setTags(key, tags(2, 24));
      case 1 -> Change.removeTags(key, name(24), "absent");
      case 2 -> resent(key);
      default -> Change.increment(key, name(24), random.nextInt(-5, 2_000));
    };
  }

  /** An increment with a window, which was made later than the log's time says. */
  private Change resent(String key) {
    long made = 1_000L + random.nextInt(100);
    Change increment =
        Change.increment(key, "cap", 1).withDeadline(Instant.ofEpochSecond(made + 10));
    return Made.at(increment.exactly(), made).at(1_000);
  }

  private String name(int among) {
    return "segment-" + random.nextInt(among);
  }

  private Map<String, String> tags(int count, int names) {
    var tags = new HashMap<String, String>();
    for (int i = 0; i < count; i++) {
      tags.put(name(names), random.nextInt(12) == 0 ? "text" : "" + random.nextInt(1_000));
    }
    return tags;
  }
}
