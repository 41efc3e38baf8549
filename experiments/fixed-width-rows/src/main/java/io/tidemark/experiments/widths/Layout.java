package io.tidemark.experiments.widths;

import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowPacker;

/** One way to lay out a row's tags. Every name has an id here. */
interface Layout {
  void pack(byte[] tags, RowPacker.Ids ids, Encoder out);

  /** The tag's value if it is a whole number, and otherwise 0. */
  long number(byte[] rows, int at, int id);

  /** How many flagged names the row has, plus their values where those are whole numbers. */
  long match(byte[] rows, int at, boolean[] wanted);
}
