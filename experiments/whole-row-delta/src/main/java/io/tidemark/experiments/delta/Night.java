package io.tidemark.experiments.delta;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** The rig's initial table and a rebuild of it, shard by shard. */
final class Night {
  private record Pair(byte[] key, byte[] before, byte[] after) {}

  private final List<List<Pair>> shards = new ArrayList<>();

  Night(Workload workload, Churn churn) {
    IntStream.range(0, Shards.COUNT).forEach(_ -> shards.add(new ArrayList<>()));
    for (int number = 0; number < workload.rows(); number++) {
      byte[] key = workload.key(number).getBytes(UTF_8);
      Map<String, String> tags = Objects.requireNonNull(workload.initialRow(number));
      byte[] before = encode(key, tags);
      workload.rebuild(number, tags, churn);
      shards.get(Shards.of(key)).add(new Pair(key, before, encode(key, tags)));
    }
  }

  private static byte[] encode(byte[] key, Map<String, String> tags) {
    return new Encoder().bytes(key).raw(Tags.of(tags).encoded()).toBytes();
  }

  /** The packed chunks of the old or the new version's snapshot. */
  List<byte[]> snapshot(boolean rebuilt) {
    return chunks((entries, pair) ->
        Form.WHOLE_ROWS.add(entries, pair.before(), rebuilt ? pair.after() : pair.before()));
  }

  List<byte[]> delta(Form form) {
    return chunks((entries, pair) -> {
      if (!Arrays.equals(pair.before(), pair.after())) {
        form.add(entries, pair.before(), pair.after());
      }
    });
  }

  private List<byte[]> chunks(BiConsumer<Encoder, Pair> writer) {
    var chunks = new ArrayList<byte[]>();
    var entries = new Encoder();
    for (int shard = 0, first = 0; shard < Shards.COUNT; shard++) {
      shards.get(shard).forEach(pair -> writer.accept(entries, pair));
      if (entries.length() >= RowChunk.TARGET_BYTES || shard + 1 == Shards.COUNT) {
        chunks.add(new RowChunk(first, shard + 1, entries.toBytes()).pack());
        entries.length(0);
        first = shard + 1;
      }
    }
    return chunks;
  }
}
