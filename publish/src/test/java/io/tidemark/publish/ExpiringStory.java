package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.work.Job;
import io.tidemark.store.Scan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** An origin whose writes are dated by hand, and the builds that are published to it. */
abstract class ExpiringStory {
  @TempDir Path scratch;
  final SplittableRandom random = new SplittableRandom(1);
  TestOrigin origin;
  long now = 4_000_000_000L;
  int version;

  /** What the job says of when it dropped expired tags; null for nothing. */
  Long expiredBy;

  boolean keepsLiveCounters;
  boolean forcesWindow;

  @BeforeEach
  void start() {
    origin = new TestOrigin(scratch);
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  void write(Change... changes) {
    origin.write(List.of(Write.of(List.of(changes)).at(now)));
  }

  void feed(String source, Change change) {
    origin.write(List.of(origin.log.from(source, List.of(change), random).at(now)));
  }

  /** The live table as it reads at a time. */
  Map<String, Tags> live(long time) {
    var rows = new TreeMap<String, Tags>();
    try (Scan scan = origin.table(version).scan().hideExpiredBy(time)) {
      RowChunk all = scan.read(0, Shards.COUNT);
      for (var row = all.cursor(); row.next(); ) {
        rows.put(
            new String(all.entries(), row.keyOffset(), row.keyLength(), UTF_8),
            Tags.fromEncoded(
                Arrays.copyOfRange(
                    all.entries(), row.tagsOffset(), row.tagsOffset() + row.tagsLength())));
      }
      assertThat(scan.rows()).isEqualTo(rows.size());
    }
    return rows;
  }

  void publish(Map<String, Tags> rows, Stamp stamp) throws IOException {
    Set<Guess> force = forcesWindow ? Set.of(Guess.SIZE, Guess.WINDOW) : Set.of(Guess.SIZE);
    publish(rows, TestOrigin.request(stamp, force, false, expiredBy, keepsLiveCounters));
  }

  void publish(Map<String, Tags> rows, PublishRequest request) throws IOException {
    publish(rows, Set.of(), request);
  }

  void publish(Map<String, Tags> rows, Set<String> deleted, PublishRequest request)
      throws IOException {
    try (var publication = new TestPublication(origin.site, request, new Job())) {
      var block = new UploadBlock(TestOrigin.prints(publication), TestOrigin.names(publication));
      long line = 0;
      for (var row : rows.entrySet()) {
        byte[] encoded = new Encoder().string(row.getKey()).raw(row.getValue().encoded()).toBytes();
        block.add(0, ++line, encoded, encoded.length);
      }
      for (String key : deleted) {
        block.addDeletion(0, ++line, key.getBytes(UTF_8));
      }
      for (byte[] slice : block.pack()) {
        publication.add(slice);
      }
      publication.finish(line, block.digest().toString(), block.excess().toString());
      version++;
    }
  }

  /** Leaves no stored table that shows the rows as they were. */
  void loseThePast() {
    origin.lost = Set.copyOf(origin.history().live().orElseThrow().manifests())::contains;
  }

  void publishPlain(int count) throws IOException {
    var rows = new HashMap<String, Tags>();
    IntStream.range(0, count)
        .forEach(i -> rows.put("plain" + i, Tags.of(Map.of("a", "" + random.nextLong()))));
    publish(rows, Stamp.at(0));
  }

  /** Publishes a build that has all of one source and none of the other, and gives the row. */
  Tags lagging(Tags row) throws IOException {
    var built = new HashMap<>(Map.of("other", Tags.of(Map.of("a", ""))));
    if (row != null) {
      built.put("u", row);
    }
    publish(built, new Stamp(0, Map.of("slow", -1L, "fast", origin.log.sources.get("fast"))));
    return live(now).get("u");
  }

  static Tags cap(long value) {
    return Tags.of(Map.of("cap", "" + value));
  }

  static Change count(long by, long seconds) {
    return Change.increment("u", "cap", by).withTtl(ofSeconds(seconds));
  }
}
