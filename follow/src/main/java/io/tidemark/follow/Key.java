package io.tidemark.follow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/** A row's key, in a form that a map can hold. */
record Key(String latin) {
  static Key of(byte[] bytes) {
    return new Key(new String(bytes, ISO_8859_1));
  }

  byte[] bytes() {
    return latin.getBytes(ISO_8859_1);
  }
}
