package io.tidemark.publish.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.TagCursor;
import io.tidemark.core.row.ExactSum;
import io.tidemark.formats.BytesJson;
import io.tidemark.publish.roll.Misfits;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds what changes that were checked against the live version have made of an earlier one. It
 * goes by the rows, as that version may have taken them long ago, and a later overwrite mends them.
 */
final class MisfitRows {
  private static final Pattern COUNTER = Pattern.compile("-?[0-9]{1,19}");

  private MisfitRows() {}

  /** The key of the first row of a partition that is over the limit, though the live one is not. */
  static @Nullable EncodedRow overfull(Rows restored, Rows live, long time) {
    return restored.all().stream()
        .filter(row -> Misfits.isOverfull(row) && Misfits.isOverfull(row.at(time)))
        .filter(row -> !Misfits.isOverfull(live.at(row, time)))
        .map(row -> EncodedRow.ofKey(row.key()))
        .findFirst()
        .orElse(null);
  }

  /** Explains the first live counter of a partition that is text with a sum, or gives null. */
  static @Nullable String summedText(Rows restored, Rows live, long time) {
    for (EncodedRow stored : restored.all()) {
      EncodedRow row = live.has(stored) ? null : stored.at(time);
      if (row == null) {
        continue;
      }
      for (TagCursor tag = row.tags(); tag.next(); ) {
        if (ExactSum.hasSumBeside(tag.value()) && isCounter(live.at(row, time), tag.name())) {
          return "the counter %s in the row %s would be the text %s"
              .formatted(
                  BytesJson.quote(tag.name()),
                  BytesJson.quote(row.key()),
                  BytesJson.quote(tag.value()));
        }
      }
    }
    return null;
  }

  private static boolean isCounter(@Nullable EncodedRow row, byte[] name) {
    LaterBuilds.Value value = LaterBuilds.tags(row).get(ByteBuffer.wrap(name));
    return value != null && COUNTER.matcher(ISO_8859_1.decode(value.bytes())).matches();
  }
}
