package io.tidemark.node.http;

import io.tidemark.net.MemoryBudget;

/** One request's share of its port's memory, held until its answer has been sent. */
final class RequestMemory {
  private MemoryBudget.Share share;
  private long answerBytes;

  RequestMemory(MemoryBudget budget) {
    this.share = budget.share();
  }

  /** Counts against a table's part of the memory. It holds nothing yet. */
  void moveTo(MemoryBudget part) {
    share.release();
    share = part.share();
  }

  /** Takes this much more, or throws a 429, or a 413 if waiting could never help. */
  void hold(long bytes) {
    if (share.add(bytes)) {
      return;
    }
    throw share.couldEverAdd(bytes)
        ? ApiException.busy("too many large requests at once: send this one again shortly")
        : new ApiException(
            413,
            "too_large",
            "this needs more memory than the node gives its callers: send or ask for less at once");
  }

  /** Takes what is missing of the room for an answer of this size. */
  void holdAnswer(long bytes) {
    if (bytes > answerBytes) {
      hold(bytes - answerBytes);
      answerBytes = bytes;
    }
  }

  void release() {
    share.release();
  }
}
