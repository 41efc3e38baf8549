package io.tidemark.transfer.backup;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.Unusable;
import io.tidemark.formats.Json;

/**
 * Makes some of a backup's cursors fit one call. The origins bound what is set aside by its
 * characters, so in bytes it can be several times as large. Only messages give way: every record
 * keeps its offsets and its copy.
 */
final class SeedPart {
  /** Short enough for a full list, however they are spelled. */
  private static final int SHORTEST_MESSAGE = 96;

  private SeedPart() {}

  static Cursors fitting(Cursors part) {
    Cursors fitted = part;
    for (int most = SHORTEST_MESSAGE << 4; most >= SHORTEST_MESSAGE && !fits(fitted); most /= 2) {
      int characters = most;
      fitted =
          part.withSources(
              part.sources().stream().map(each -> shortened(each, characters)).toList());
    }
    return fitted;
  }

  private static boolean fits(Cursors part) {
    return FieldWriter.toBytes(part::write).length <= Limits.SEED_BYTES
        && Json.bytes(part).length <= Limits.SEED_BYTES / 2 * 3;
  }

  private static Cursors.Source shortened(Cursors.Source source, int most) {
    return new Cursors.Source(
        source.name(),
        source.identity(),
        source.offset(),
        source.lastChange(),
        source.setAside(),
        source.retired(),
        source.mark(),
        source.feed(),
        source.waiting().stream().map(each -> shortened(each, most)).toList(),
        source.past());
  }

  private static Unusable shortened(Unusable record, int most) {
    String message = record.message();
    return message.codePointCount(0, message.length()) <= most
        ? record
        : new Unusable(
            record.offset(),
            record.last(),
            record.records(),
            record.error(),
            message.substring(0, message.offsetByCodePoints(0, most)) + "...",
            record.key(),
            record.value());
  }
}
