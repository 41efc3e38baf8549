package io.tidemark.node.http;

import io.tidemark.api.write.LineMessage;
import io.tidemark.core.Limits;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** What a node does for the callers on its lines. No method may block. */
public interface LineService {
  /** Throws an {@link ApiException} if the node takes no lines yet. */
  default void requireReady() {}

  /** The service for one line, given its {@link Request#caller} and {@link Request#rights}. */
  default LineService calledBy(String caller, Rights rights) {
    return this;
  }

  LineMessage.Standing standing();

  /** The limit on the body of a call. Throws an {@link ApiException} for an unknown path. */
  default int bodyBytes(LineMessage.Head head) {
    return Limits.BATCH_BYTES;
  }

  /**
   * One line's calls come one at a time, in the order in which they were sent.
   *
   * @param hold does what {@link Request#hold} does
   */
  CompletableFuture<Response> answer(LineMessage.Head head, byte[] body, LongConsumer hold);
}
