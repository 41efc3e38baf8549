package io.tidemark.store;

import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowUnpacker;
import io.tidemark.core.row.TagList;
import org.jspecify.annotations.Nullable;

/**
 * What a reader needs of a table's dictionary. It has every id of each row that the caller had
 * found before it asked. Methods throw {@link io.tidemark.core.codec.MalformedException} on damage.
 */
sealed interface Names permits Dictionary, FileNames {
  /** Changes whenever a name loses its id. */
  long era();

  /** Changes whenever a name gains or loses an id, and before any row can show it. */
  long stamp();

  /** The id of a name with this {@link io.tidemark.core.row.NameTable#hash}, or 0. */
  int find(byte[] name, int hash);

  /** Appends the canonical form of the packed tags at the start of an array. */
  void unpack(RowUnpacker unpacker, byte[] tags, int length, Encoder out, @Nullable TagList parts);
}
