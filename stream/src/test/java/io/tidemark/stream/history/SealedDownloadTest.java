package io.tidemark.stream.history;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.Batch;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.Fuzz;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SealedDownloadTest {
  private final Simulation sim = new Simulation(1);
  private final SimHost host = sim.host("subscriber");
  private final Env env = host.env();

  @Test
  void aSlowDiskIsWaitedFor() throws IOException {
    var done = SealedDownload.run(env, oneChunk(), Selection.WHOLE, _ -> env.after(ofSeconds(20)));
    sim.runFor(ofSeconds(21));
    assertThat(done).isCompleted();
  }

  @Test
  void aDiskThatHangsFailsTheDownloadSoThatTheReaderAsksDirectly() throws IOException {
    var done = SealedDownload.run(env, oneChunk(), Selection.WHOLE, _ -> new CompletableFuture<>());
    assertThatThrownBy(() -> sim.await(done, ofSeconds(60))).hasMessageContaining("the disk");
  }

  private Download oneChunk() throws IOException {
    var bulk =
        new Bulk(
            env, host.disk(), new Node("s", Role.SUBSCRIBER, "z", "", ""), BulkSettings.defaults());
    byte[] bytes = Sealer.pack(new Encoder().list(Fuzz.batches(sim.random(), 1), Batch::encode));
    var chunk = new Manifest.Chunk(ChunkId.of(bytes), bytes.length, bytes.length, 0, 1);
    try (Chunks.Writer writer = bulk.write()) {
      writer.add(chunk, bytes);
      return bulk.fetch(
          writer.finish(new Manifest(null, List.of(chunk))), Chunks.Fetch.LOCAL, _ -> true);
    }
  }
}
