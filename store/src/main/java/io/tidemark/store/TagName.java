package io.tidemark.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.Utf8;
import io.tidemark.core.row.NameTable;

/**
 * A tag's name, to be made once and kept. It remembers the id under which rows hold it, and is good
 * for any version, table and thread, whether or not a row has the name yet.
 */
public final class TagName {
  final byte[] bytes;
  final int hash;

  /** The id, under the dictionary's era; or no id, under its stamp. */
  private volatile long resolved = -1;

  private TagName(byte[] bytes) {
    Limits.check("a tag name", bytes.length, Limits.TAG_NAME_BYTES);
    this.bytes = bytes;
    hash = NameTable.hash(bytes, 0, bytes.length);
  }

  /**
   * The name with a copy of these bytes.
   *
   * @throws IllegalArgumentException if it is past the limit on names
   */
  public static TagName of(byte[] name) {
    return new TagName(name.clone());
  }

  /** As {@link #of(byte[])}, for the name's UTF-8 bytes. */
  public static TagName of(String name) {
    return new TagName(Utf8.bytes(name));
  }

  /** The id that rows found before this call have for it, or 0. */
  int id(Names dictionary) {
    long known = resolved;
    int id = (int) known & NameTable.MAX_ID;
    if (known >>> NameTable.ID_BITS == (id == 0 ? dictionary.stamp() : dictionary.era())) {
      return id;
    }
    long stamp = dictionary.stamp();
    long era = dictionary.era();
    id = dictionary.find(bytes, hash);
    if (id != 0 || stamp != Dictionary.CHANGING) {
      resolved = (id == 0 ? stamp : era) << NameTable.ID_BITS | id;
    }
    return id;
  }

  @Override
  public String toString() {
    return new String(bytes, UTF_8);
  }
}
