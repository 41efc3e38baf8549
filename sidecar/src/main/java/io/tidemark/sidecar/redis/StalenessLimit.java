package io.tidemark.sidecar.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.client.View;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How stale a view one connection will read from. At first it has no limit. */
final class StalenessLimit {
  private static final long NONE = -1;

  /** Clients send their name again on each new connection, so a limit in it is never lost. */
  private static final Pattern IN_NAME = Pattern.compile("max-staleness-ms=([^,;:]*)");

  private long millis = NONE;

  long millis() {
    return millis;
  }

  /** Puts back what {@link #millis()} gave. */
  void restore(long before) {
    millis = before;
  }

  /** Takes a number of milliseconds, or {@code OFF}. */
  void set(String text) {
    if (!text.matches("(?i)OFF|\\d{1,15}")) {
      throw new Refusal("ERR the limit must be a whole number of milliseconds, or OFF");
    }
    millis = text.equalsIgnoreCase("OFF") ? NONE : Long.parseLong(text);
  }

  /** Takes the limit from a client's name, if it has one. */
  void setFromName(byte[] name) {
    Matcher limit = IN_NAME.matcher(new String(name, ISO_8859_1));
    if (limit.find()) {
      set(limit.group(1));
    }
  }

  void show(ReplyBuffer out) {
    if (millis == NONE) {
      out.nil();
    } else {
      out.integer(millis);
    }
  }

  /** Refuses a view that is staler than the limit, or may be. */
  void check(View view) {
    if (millis == NONE) {
      return;
    }
    var staleness = view.staleness();
    if (!staleness.known() || staleness.millis() > millis) {
      throw new Refusal(
          "STALE the staleness is %s, and this connection's limit is %d ms"
              .formatted(staleness.known() ? staleness.millis() + " ms" : "unknown", millis));
    }
  }
}
