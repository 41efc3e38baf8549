package io.tidemark.kafka.records;

/** Spells a record's key or value as JSON. Safe on any thread. */
public interface ValueDecoder {
  /** Throws {@link IllegalArgumentException} if, and only if, these bytes are at fault. */
  byte[] toJson(byte[] bytes);
}
