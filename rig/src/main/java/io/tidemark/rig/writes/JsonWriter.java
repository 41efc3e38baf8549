package io.tidemark.rig.writes;

import io.tidemark.client.Saved;
import io.tidemark.client.http.Call;
import io.tidemark.client.write.WriteSender;
import io.tidemark.core.Change;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.Json;
import io.tidemark.formats.JsonStreams;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** A named writer that sends JSON, one write at a time, as a client in another language would. */
final class JsonWriter {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  private final WriteSender writeSender;
  private final String name = "bench-" + UUID.randomUUID();
  private long seq;

  JsonWriter(WriteSender writeSender) {
    this.writeSender = writeSender;
  }

  CompletableFuture<Saved> write(List<Change> changes) {
    var body = new ByteArrayOutputStream();
    try (var out = JsonStreams.generator(body)) {
      out.writeStartObject().writeStringProperty("writer", name).writeNumberProperty("seq", ++seq);
      out.writeArrayPropertyStart("changes");
      changes.forEach(change -> ChangeJson.write(out, change));
      out.writeEndArray().writeEndObject();
    }
    Call call = Call.post("/v1/changes").json(body.toByteArray());
    var answer =
        Json.mapper()
            .readTree(writeSender.deliver(call, System.nanoTime() + LIMIT.toNanos(), () -> {}));
    return CompletableFuture.completedFuture(
        new Saved(answer.path("first").asLong(), answer.path("last").asLong()));
  }
}
