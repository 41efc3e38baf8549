package io.tidemark.core;

import java.util.Locale;

/** What a node is for. */
public enum Role {
  ORIGIN,
  RELAY,
  SUBSCRIBER,
  /** Needs {@link Features#RELEASE_5}. */
  TABLE_SERVER;

  /** Whether its chunks may be the only copies, so that others fetch from it in the end. */
  public boolean isRoot() {
    return this == ORIGIN || this == TABLE_SERVER;
  }

  /** The role as commands and JSON spell it. */
  public String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
