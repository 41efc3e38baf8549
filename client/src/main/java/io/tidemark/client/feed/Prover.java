package io.tidemark.client.feed;

import io.tidemark.client.RefusedException;
import io.tidemark.client.feed.Samples.Sample;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Failures;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Declares a feed continuous, and keeps proving how far it is caught up. From then on every read's
 * staleness covers the feed's lag, until the feed is retired.
 *
 * <p>Each round takes a token from an origin, reads where the sources end, and presents both. The
 * origin accepts them once it has saved through those ends, so the prover knows nothing of whoever
 * saves the changes, and no clock of its own counts. Whatever goes wrong only delays a proof.
 */
public final class Prover implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Prover.class);
  private static final JsonFactory JSON = new JsonFactory();

  /** Half of the origins' tick, which keeps healthy staleness under 250 ms. */
  private static final Duration ROUND = Duration.ofMillis(50);

  /** A feed with more readings than this that it has yet to save may soon count as behind. */
  private static final int ROUNDS_BEHIND = 10;

  private static final Duration AFTER_FAILURE = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** Reads where a feed's sources end. */
  @FunctionalInterface
  public interface Ends {
    /**
     * The last offset of every source of the feed, or -1 for one that is empty. It must be asked of
     * the source during this call, and must throw unless every one is known.
     */
    Map<String, Long> read() throws Exception;

    /**
     * Whether records that a source has lost may still be saved at the offsets of the last reading.
     * That reading then counts only once it was reached before a later one, which must throw if
     * they were.
     */
    default boolean isProvisional() {
      return false;
    }
  }

  private final Origins origins;
  private final String feed;
  private final Ends ends;
  private final Samples samples = new Samples();
  private final Thread thread;

  /** Where the sources stood when an origin last said. */
  private Map<String, Long> saved = Map.of();

  private boolean declared;
  private volatile boolean closed;

  private Prover(Origins origins, String feed, Ends ends) {
    this.origins = origins;
    this.feed = feed;
    this.ends = ends;
    this.thread = Thread.ofPlatform().name("prover").daemon().unstarted(this::run);
  }

  /** Returns at once. Several provers may run for one feed. */
  public static Prover start(Origins origins, String feed, Ends ends) {
    var prover = new Prover(origins, feed, ends);
    prover.thread.start();
    return prover;
  }

  private void run() {
    boolean failing = false;
    while (!closed) {
      long started = System.nanoTime();
      try {
        round();
        if (failing) {
          LOG.info("The feed {} can prove how far it is caught up again", feed);
        }
        failing = false;
      } catch (Exception e) {
        if (!failing && !closed) {
          LOG.warn(
              "The feed {} cannot prove how far it is caught up: {}", feed, Failures.describe(e));
        }
        declared = false;
        failing = true;
      }
      LockSupport.parkNanos(
          started + (failing ? AFTER_FAILURE : ROUND).toNanos() - System.nanoTime());
    }
  }

  private void round() throws Exception {
    if (!declared) {
      // First, so that a feed that cannot even read its ends does not pass for having no lag.
      present(null, Map.of());
      declared = true;
    }
    var newest = new Sample(token(), Map.copyOf(ends.read()));
    if (!saved.keySet().containsAll(newest.ends().keySet())) {
      present(null, newest.ends());
      return;
    }
    requireNoneWentBack(newest);
    samples.add(newest);
    if (ends.isProvisional()) {
      Sample checked = samples.takeCovered(saved);
      if (checked == null) {
        present(null, newest.ends());
      } else {
        present(checked.token(), checked.ends());
      }
      return;
    }
    if (samples.size() > ROUNDS_BEHIND) {
      origins.preferWritten(); // It dates erasures by the ends that it hears of.
    }
    boolean proved = present(newest.token(), newest.ends());
    Sample covered = samples.takeCovered(saved);
    if (!proved && covered != null) {
      present(covered.token(), covered.ends());
    }
  }

  /** A source that ends before what was saved has reused offsets, which then prove nothing. */
  private void requireNoneWentBack(Sample sample) {
    for (var end : sample.ends().entrySet()) {
      long offset = saved.getOrDefault(end.getKey(), -1L);
      if (end.getValue() < offset) {
        samples.clear();
        throw new IllegalStateException(
            "%s ends at offset %d, but was saved through %d"
                .formatted(end.getKey(), end.getValue(), offset));
      }
    }
  }

  private String token() {
    try (JsonParser in = parse(origins.call(brief(Call.post("/v1/feeds/token"))))) {
      while (in.nextToken() == JsonToken.PROPERTY_NAME) {
        if (in.nextToken() == JsonToken.VALUE_STRING && in.currentName().equals("token")) {
          return in.getString();
        }
        in.skipChildren();
      }
      throw new IllegalStateException("the origin's answer has no token");
    }
  }

  /** Notes where the sources stand, and returns whether it proved. With no token, it declares. */
  private boolean present(@Nullable String token, Map<String, Long> lasts) {
    boolean proved = false;
    var offsets = new HashMap<String, Long>();
    try (JsonParser in = parse(prove(origins, brief(proof(feed, token, lasts))))) {
      while (in.nextToken() == JsonToken.PROPERTY_NAME) {
        String field = in.currentName();
        in.nextToken();
        switch (field) {
          case "proved" -> proved = in.getBooleanValue();
          case "offsets" -> {
            while (in.nextToken() == JsonToken.PROPERTY_NAME) {
              offsets.put(in.currentName(), in.nextLongValue(-1));
            }
          }
          default -> in.skipChildren();
        }
      }
    }
    saved = offsets;
    return proved;
  }

  /** Declares a feed that names no source yet, as its prover would. */
  public static void declare(Origins origins, String feed) {
    prove(origins, proof(feed, null, Map.of()));
  }

  private static byte[] prove(Origins origins, Call proof) {
    try {
      return origins.call(proof);
    } catch (RefusedException e) {
      if (!e.code().equals("feed_retired")) {
        throw e;
      }
      // That shows the feed to be running after its retirement.
      return origins.call(proof.query("retirement", e.field("retirement", "0")));
    }
  }

  private static Call proof(String feed, @Nullable String token, Map<String, Long> lasts) {
    var bytes = new ByteArrayOutputStream();
    try (var out = JSON.createGenerator(ObjectWriteContext.empty(), bytes)) {
      out.writeStartObject().writeStringProperty("feed", feed);
      out.writeStringProperty("token", token).writeObjectPropertyStart("ends");
      lasts.forEach((source, end) -> out.writeNumberProperty(source, end.longValue()));
      out.writeEndObject().writeEndObject();
    }
    return Call.post("/v1/feeds/proof").json(bytes.toByteArray());
  }

  private static Call brief(Call call) {
    return call.patience(PATIENCE).retryFor(PATIENCE);
  }

  /** A parser that stands at the start of the answer's object. */
  private static JsonParser parse(byte[] answer) {
    JsonParser in = JSON.createParser(ObjectReadContext.empty(), answer);
    in.nextToken();
    return in;
  }

  /** Stops proving. The feed stays declared, so staleness grows until it is started or retired. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
