package io.tidemark.transfer;

import java.io.InterruptedIOException;
import java.time.Duration;

/** A command's wait between two calls, which ends as a call would if it is interrupted. */
public final class Pause {
  private Pause() {}

  public static void of(Duration span) throws InterruptedIOException {
    try {
      Thread.sleep(span);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
