package io.tidemark.core.io;

/** Which callers a parent lets in first, when more come than it can take at once. */
public enum Priority {
  /** A relay or an origin, for which many others may be waiting. */
  SERVER,
  USUAL,
  /** The caller has another parent, or is dialling one. */
  SPARE
}
