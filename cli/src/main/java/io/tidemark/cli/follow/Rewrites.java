package io.tidemark.cli.follow;

import io.tidemark.cli.Replies;
import io.tidemark.cli.WholeLines;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.JsonStreams;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Erases keys in the followed cluster and puts their rows back, as they were at one of its
 * positions. Its connectors run on, so whatever they have changed since is put on top.
 */
final class Rewrites {
  private static final int WRITE_KEYS = 10_000;
  private static final int WRITE_BYTES = 4 << 20;
  private static final Duration RETRY = Duration.ofMinutes(1);

  private final Upstream upstream;
  private final long position;
  private final String writer = "erasures-back-" + UUID.randomUUID();
  private final Map<Key, List<Change>> pending = new HashMap<>();
  private long bytes;
  private long seq;
  private int keys;

  Rewrites(Upstream upstream, long position) {
    this.upstream = upstream;
    this.position = position;
  }

  /**
   * @param row null if there is none
   */
  void add(Key key, @Nullable Tags row, boolean lifted) throws IOException {
    var changes = new ArrayList<>(List.of(Change.erase(key.bytes())));
    if (lifted) {
      changes.add(Change.unerase(key.bytes()));
    }
    if (row != null) {
      changes.add(Change.put(key.bytes(), row));
    }
    pending.put(key, changes);
    keys++;
    bytes += changes.stream().mapToLong(Change::size).sum();
    if (pending.size() == WRITE_KEYS || bytes >= WRITE_BYTES) {
      flush();
    }
  }

  /** Returns how many keys there were. */
  int finish() throws IOException {
    flush();
    return keys;
  }

  private void flush() throws IOException {
    long read = upstream.look().head();
    gather(position, read);
    while (!pending.isEmpty()) {
      JsonNode saved = write();
      pending.keySet().retainAll(gather(read, saved.path("first").asLong() - 1));
      read = saved.path("last").asLong();
    }
    bytes = 0;
  }

  /** Adds the changes that this stretch of the log has for pending keys, and returns those keys. */
  private Set<Key> gather(long after, long through) throws IOException {
    var changed = new HashSet<Key>();
    try (Reply log = upstream.log(upstream.look(), after, through)) {
      LoggedChange.forEach(
          WholeLines.exactly(through - after, log.body()),
          logged -> {
            var key = Key.of(logged.change().key());
            List<Change> changes = pending.get(key);
            if (changes != null) {
              changes.add(logged.change());
              changed.add(key);
            }
          });
    }
    return changed;
  }

  private JsonNode write() {
    var body = new ByteArrayOutputStream();
    try (var out = JsonStreams.generator(body)) {
      out.writeStartObject()
          .writeStringProperty("writer", writer)
          .writeNumberProperty("seq", ++seq);
      out.writeArrayPropertyStart("changes");
      pending.values().forEach(changes -> changes.forEach(change -> ChangeJson.write(out, change)));
      out.writeEndArray().writeEndObject();
    }
    return Replies.tree(
        upstream.origins().call(Call.post("/v1/changes").json(body.toByteArray()).retryFor(RETRY)));
  }
}
