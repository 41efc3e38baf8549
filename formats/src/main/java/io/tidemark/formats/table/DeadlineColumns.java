package io.tidemark.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.row.Deadlines;
import io.tidemark.formats.DeadlineJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.RowBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Turns what was read as tags into deadlines, where the options say that it is such. */
final class DeadlineColumns {
  /** The column that holds the deadline of all the others, where each is a tag. */
  private final byte @Nullable [] column;

  private final boolean values;
  private final boolean merges;

  DeadlineColumns(TableOptions options) {
    String name = options.tagsColumn() == null ? options.expiresColumn() : null;
    column = name == null ? null : name.getBytes(UTF_8);
    values = options.valuesAreDeadlines();
    merges = options.merges();
  }

  /** Whether a row of this format means something else than it would in an export. */
  boolean alters(TableFile.Format format) {
    return values || (column != null && format != TableFile.Format.JSONL);
  }

  /** An empty cell is no deadline. */
  void apply(RowBuilder row, TableFile.Format format) {
    if (!alters(format)) {
      return;
    }
    Tags read = row.tags();
    row.clear().cameInOrder();
    for (TagCursor tag = read.cursor(); tag.next(); ) {
      boolean isColumn = Arrays.equals(tag.name(), column);
      if (tag.deadline() == RowBuilder.REMOVAL && merges) {
        if (!isColumn) {
          row.remove(tag.name());
        }
      } else if (tag.deadline() != Deadlines.NEVER) {
        throw new FormatException("it has deadlines already, so leave out --values-are-deadlines");
      } else if (values) {
        row.put(tag.name(), ParquetTags.NO_VALUE);
        row.expire(tag.name(), parse(tag.value()));
      } else if (isColumn) {
        row.expireAll(parse(tag.value()));
      } else {
        row.put(tag.name(), tag.value());
      }
    }
  }

  static long parse(byte[] text) {
    return text.length == 0 ? Deadlines.NEVER : DeadlineJson.parse(new String(text, UTF_8));
  }
}
