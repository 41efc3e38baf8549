package io.tidemark.stream;

import java.io.IOException;

/**
 * A read began inside a batch. Nodes rest only at batch ends, so the reader has another history.
 */
public final class InsideBatchException extends IOException {
  private static final long serialVersionUID = 1;

  public InsideBatchException(long position) {
    super("no batch ends at position " + position);
  }
}
