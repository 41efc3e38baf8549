package io.tidemark.node.http;

import io.tidemark.core.HeapShare;
import io.tidemark.core.Limits;
import java.time.Duration;

/**
 * What callers may use of a server.
 *
 * @param head how long a connection may take to bring its next request's head
 * @param progress how long a body may stand still, in either direction
 * @param wholeBody how long a body that is held in memory may take in all
 * @param memoryBytes what all requests and unread answers may hold at once
 */
public record HttpLimits(
    int connections, Duration head, Duration progress, Duration wholeBody, long memoryBytes) {
  /** The largest write, as JSON and parsed. A small heap gives it a quarter. */
  private static final long LARGEST_REQUEST_BYTES = 16L * Limits.WRITE_BYTES;

  public static HttpLimits defaults() {
    long least =
        Math.clamp(HeapShare.heapBytes() / 4, 2L * Limits.WRITE_BYTES, LARGEST_REQUEST_BYTES);
    return new HttpLimits(
        10_000,
        Duration.ofSeconds(60),
        Duration.ofSeconds(60),
        Duration.ofMinutes(2),
        Math.clamp(HeapShare.HTTP_BODIES.bytes(), least, 1L << 30));
  }
}
