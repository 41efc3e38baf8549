package io.tidemark.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Turns a user's text into bytes. {@link String#getBytes} writes a question mark for half of a
 * surrogate pair, which would make one key of several.
 */
public final class Utf8 {
  private Utf8() {}

  /** Whether it has bytes in UTF-8. */
  public static boolean isText(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return UTF_8.newEncoder().canEncode(text);
      }
    }
    return true;
  }

  /** Throws {@link IllegalArgumentException} unless it {@link #isText}. */
  public static byte[] bytes(String text) {
    if (!isText(text)) {
      throw new IllegalArgumentException(
          "text holds half of a surrogate pair, as a string that was cut inside a character does");
    }
    return text.getBytes(UTF_8);
  }
}
