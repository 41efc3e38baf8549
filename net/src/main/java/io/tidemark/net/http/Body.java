package io.tidemark.net.http;

import java.io.OutputStream;

/** Produces a body of any size. Writes block while the reader is slow. */
@FunctionalInterface
public interface Body {
  void writeTo(OutputStream out) throws Exception;
}
