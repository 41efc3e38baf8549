package io.tidemark.experiments.delta;

import io.tidemark.core.RowChunk;
import io.tidemark.core.codec.Encoder;
import io.tidemark.publish.rows.RowDelta;

/** How a delta says that a row differs. */
enum Form {
  WHOLE_ROWS,
  TAG_EDITS;

  void add(Encoder entries, byte[] oldRow, byte[] newRow) {
    switch (this) {
      case WHOLE_ROWS -> RowChunk.addRow(entries, newRow, 0, newRow.length);
      case TAG_EDITS -> new RowDelta().add(entries, oldRow, newRow);
    }
  }
}
