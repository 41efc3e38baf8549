package io.tidemark.core.io;

import java.util.ArrayDeque;

/**
 * When a link's bytes were sent, for {@link Link#sendDelayNanos}. It notes a time only when it is
 * asked, so a link that nobody watches keeps nothing. Bytes that were sent between two questions
 * count as sent with the last of them.
 */
public final class SendTimes {
  private record Mark(long sentBytes, long nanos) {}

  private final ArrayDeque<Mark> marks = new ArrayDeque<>(1);
  private long sentBytes;
  private long sentNanos;
  private long markedBytes;

  public void onSent(long bytes, long now) {
    sentBytes += bytes;
    sentNanos = now;
  }

  /** Whether all that was sent is known to have arrived. */
  public boolean isSettled() {
    return marks.isEmpty() && markedBytes == sentBytes;
  }

  /** The age of the oldest of the last {@code outstandingBytes} that were sent; 0 if none. */
  public long ageNanos(long outstandingBytes, long now) {
    if (markedBytes < sentBytes) {
      markedBytes = sentBytes;
      marks.add(new Mark(sentBytes, sentNanos));
    }
    while (!marks.isEmpty() && marks.getFirst().sentBytes() <= sentBytes - outstandingBytes) {
      marks.removeFirst();
    }
    return marks.isEmpty() ? 0 : now - marks.getFirst().nanos();
  }
}
