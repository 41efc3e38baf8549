import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Tags;
import io.tidemark.replica.Staleness;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.ViewExpiredException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32;
import java.util.zip.DeflaterOutputStream;

/**
 * Prints events as run.py does, and rows as model.py does. Its JSON is written with single quotes.
 */
final class Recorder {
  interface Job {
    void run(Random dice) throws Exception;
  }

  private Recorder() {}

  static Optional<Path> credentials() {
    return Optional.ofNullable(System.getenv("TIDEMARK_CREDENTIALS")).map(Path::of);
  }

  static double now() {
    return System.nanoTime() / 1e9;
  }

  static synchronized void add(String kind, String who, String fields, Object... values) {
    String line = "{'k':'%s',%s,%s,'t1':%s}".formatted(kind, who, fields.formatted(values), now());
    System.out.println(line.replace('\'', '"'));
  }

  static String text(Object any) {
    return String.valueOf(any).replaceAll("['\"\\\\\\p{Cntrl}]", " ");
  }

  static String millis(Staleness staleness) {
    return staleness.known() ? "" + staleness.millis() : "null";
  }

  static String row(Tags tags) {
    if (tags == null) {
      return "null";
    }
    var values = tags.toMap();
    var deadlines = tags.deadlines();
    var json = new StringJoiner(",", "{", "}");
    long sum = 0;
    for (var tag : values.entrySet()) {
      String value = brief(tag.getValue());
      long deadline = deadlines.getOrDefault(tag.getKey(), 0L);
      json.add("'" + tag.getKey() + "':['" + value + "'," + deadline + "]");
      sum += crc(tag.getKey() + "=" + value + "@" + deadline);
    }
    return values.size() > 40 ? "'#" + values.size() + ":" + sum + "'" : json.toString();
  }

  static String pack(String rows) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(bytes)) {
      out.write(rows.replace('\'', '"').getBytes(UTF_8));
    }
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  /** Runs a job again and again on a thread of its own, and records what it throws as refusals. */
  static void repeat(String who, int meanGapMillis, Job job) {
    Runnable loop =
        () -> {
          var dice = new Random();
          while (true) {
            pause(dice.nextInt(2 * meanGapMillis));
            double t0 = now();
            try {
              job.run(dice);
            } catch (TimeoutException allowed) {
              // A wait for a position may run out.
            } catch (Throwable e) {
              add("refusal", who, "'error':'%s','t0':%s,'message':'%s'", error(e), t0, text(e));
              pause(100);
            }
          }
        };
    Thread.ofPlatform().daemon().start(loop);
  }

  static void pause(long millis) {
    LockSupport.parkNanos(Duration.ofMillis(millis).toNanos());
  }

  private static String error(Throwable thrown) {
    return switch (thrown) {
      case NotReadyException _ -> "not_ready";
      case NotHeldException _ -> "not_held";
      case DivergedException _ -> "diverged";
      case ViewExpiredException _ -> "expired";
      default -> {
        thrown.printStackTrace();
        yield "other";
      }
    };
  }

  private static String brief(String value) {
    return value.length() > 100 ? "#" + value.length() + ":" + crc(value) : value;
  }

  private static long crc(String text) {
    var crc = new CRC32();
    crc.update(text.getBytes(UTF_8));
    return crc.getValue();
  }
}
