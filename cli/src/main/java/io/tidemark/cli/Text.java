package io.tidemark.cli;

import java.util.Locale;

/** Text for terminals and logs. */
public final class Text {
  private Text() {}

  /** Escapes what could break a line, steer a terminal or reorder the text around it. */
  public static String printable(String text) {
    var safe = new StringBuilder(text.length());
    text.codePoints()
        .forEach(point -> {
          switch (Character.getType(point)) {
            case Character.CONTROL,
                Character.FORMAT,
                Character.LINE_SEPARATOR,
                Character.PARAGRAPH_SEPARATOR ->
                safe.append("\\u%04x".formatted(point));
            default -> safe.appendCodePoint(point);
          }
        });
    return safe.toString();
  }

  /** "NoSuchFile" as "no such file". */
  static String words(String camelCase) {
    return camelCase.replaceAll("(?<=.)([A-Z])", " $1").toLowerCase(Locale.ROOT);
  }
}
