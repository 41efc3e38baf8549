package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.formats.Json;
import java.util.Locale;

/** Text for terminals and logs. */
public final class Text {
  private Text() {}

  /** Escapes what could break a line, steer a terminal or reorder the text around it. */
  public static String printable(String text) {
    if (isPlainAscii(text)) {
      return text;
    }
    var safe = new StringBuilder(text.length());
    text.codePoints()
        .forEach(point -> {
          switch (Character.getType(point)) {
            case Character.CONTROL,
                Character.FORMAT,
                Character.LINE_SEPARATOR,
                Character.PARAGRAPH_SEPARATOR ->
                Character.toString(point)
                    .chars()
                    .forEach(unit -> safe.append("\\u%04x".formatted(unit)));
            default -> safe.appendCodePoint(point);
          }
        });
    return safe.toString();
  }

  private static boolean isPlainAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }

  /** A map, record or tree as one line of JSON, without a line break. */
  public static String json(Object value) {
    return new String(Json.bytes(value), UTF_8).strip();
  }

  /** "NoSuchFile" as "no such file". */
  static String words(String camelCase) {
    return camelCase.replaceAll("(?<=.)([A-Z])", " $1").toLowerCase(Locale.ROOT);
  }
}
