package io.tidemark.origin.ledger;

import io.tidemark.core.codec.Decoder;

/**
 * The rules of the ledger under which an entry or a snapshot was written. Applied again, an entry
 * must make the very batch that it made then, so each is applied by the rules of its own level. A
 * level includes those before it.
 *
 * <p>These came with a new format each. Later changes are {@link io.tidemark.core.Features}, which
 * the log itself enables.
 */
public enum FeatureLevel {
  /** Release 0.1. Batches hold writes alone, and a row is hashed whole. */
  PLAIN_BATCHES(2),

  /** Release 0.2.0. Batches state the cursors that moved, and a row is hashed by its tags. */
  STATED_CURSORS(3),

  /**
   * Release 0.3.0. The ledger keeps the history of its senders: which of a source's offsets the log
   * and each build hold, replays, feeds, refused writes, expired writers' ids and erasing batches.
   */
  SENDER_HISTORY(4),

  /** Release 0.4.0. Entries, snapshots and the cursors in batches have numbered fields. */
  NUMBERED_FIELDS(5);

  /** That of all that this release writes. */
  public static final FeatureLevel CURRENT = NUMBERED_FIELDS;

  private final int format;

  FeatureLevel(int format) {
    this.format = format;
  }

  public boolean has(FeatureLevel feature) {
    return format >= feature.format;
  }

  /** The first byte of an entry or a snapshot. */
  int format() {
    return format;
  }

  /** Reads that byte. */
  static FeatureLevel decode(Decoder in, String name) {
    return values()[in.format(name, PLAIN_BATCHES.format, CURRENT.format) - PLAIN_BATCHES.format];
  }
}
