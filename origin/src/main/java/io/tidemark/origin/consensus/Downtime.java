package io.tidemark.origin.consensus;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.core.Failures;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a lone origin for how long it was down. It keeps a note of how the log's time stands to the
 * machine's boot clock, which nobody can set. After a reboot the wall clock is its only witness,
 * and someone must vouch for that. For Raft's loop, once it is open.
 */
public final class Downtime {
  private static final Logger LOG = LoggerFactory.getLogger(Downtime.class);
  private static final String FILE = "boot-clock";
  private static final int FORMAT = 1;

  /** Clocks this close agree. */
  static final long AGREED_MILLIS = 500;

  private final Env env;
  private final Disk disk;
  private final Duration most;
  private final String boot;

  /** The log's time when the machine booted. */
  private @Nullable Long bootMillis;

  private boolean writing;

  /**
   * Reads the note, which blocks.
   *
   * @param most the longest outage to believe of a clock that is not synchronised; zero for none,
   *     and {@link ChronoUnit#FOREVER} to believe whatever it shows
   */
  public Downtime(Env env, Disk member, Duration most) {
    this.env = env;
    this.disk = member;
    this.most = most;
    boot = env.clock().bootId();
    try {
      byte[] note = member.load(FILE);
      if (note != null) {
        var in = new Decoder(note).format("note of the boot clock", FORMAT);
        bootMillis = in.string().equals(boot) ? in.i64() : null;
      }
    } catch (IOException | MalformedException e) {
      LOG.warn("Only the wall clock can tell the downtime: {}", Failures.describe(e));
    }
  }

  /** The time to go on from, for a log that stands at this time; empty if nothing can tell it. */
  OptionalLong endMillis(long lastMillis) {
    long wall = env.clock().wallMillis();
    if (lastMillis == 0 || env.clock().isSynchronised()) {
      return OptionalLong.of(wall);
    }
    // A log that has passed the measure shows that the note is out of date.
    if (bootMillis != null && lastMillis - (bootMillis + upMillis()) <= AGREED_MILLIS) {
      long measured = bootMillis + upMillis();
      if (Math.abs(wall - measured) <= AGREED_MILLIS) {
        return OptionalLong.of(wall);
      }
      LOG.warn(
          "The wall clock is {} ms off the downtime that the boot clock has measured, and is not used",
          wall - measured);
      return OptionalLong.of(measured);
    }
    return isBelieved(wall - lastMillis) ? OptionalLong.of(wall) : OptionalLong.empty();
  }

  /** A clock that is behind the log says nothing of how long the outage was. */
  private boolean isBelieved(long outageMillis) {
    return most.equals(ChronoUnit.FOREVER.getDuration())
        || (most.isPositive()
            && outageMillis >= -AGREED_MILLIS
            && Duration.ofMillis(outageMillis).compareTo(most) <= 0);
  }

  /** Is told the log's time often, and writes only if that has stepped. */
  void note(long unixMillis) {
    long next = unixMillis - upMillis();
    if (writing
        || boot.isEmpty()
        || (bootMillis != null && Math.abs(next - bootMillis) < AGREED_MILLIS / 2)) {
      return;
    }
    writing = true;
    env.offload(
            () -> {
              disk.save(FILE, new Encoder().u8(FORMAT).string(boot).i64(next).toBytes());
              return next;
            })
        .whenComplete((_, failure) -> {
          writing = false;
          if (failure == null) {
            bootMillis = next;
          }
        });
  }

  private long upMillis() {
    return NANOSECONDS.toMillis(env.clock().nanos());
  }
}
