package io.tidemark.core;

import java.util.Locale;

/** What a node is for. */
public enum Role {
  ORIGIN,
  RELAY,
  SUBSCRIBER;

  /** The role as commands and JSON spell it. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
