package io.tidemark.publish.erasure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.source.Unusable;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the set-aside records that name any of some keys. They were set aside because they cannot
 * be parsed, so a key counts wherever it stands as a word: as it is, with JSON's or a URL's
 * escapes, or in Base64. Bytes are held as Latin-1.
 */
final class Mentions {
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|(.))");
  private static final Pattern PERCENT = Pattern.compile("%(\\p{XDigit}{2})");
  private static final Pattern INDEX = Pattern.compile("^changes\\[\\d+]");
  private static final Pattern INCREMENT = Pattern.compile("\"op\"\\s*:\\s*\"increment\"");

  /** A long one may be an id in the wrong field. */
  private static final Pattern AMOUNT =
      Pattern.compile("(?<=\"by\")\\s*:\\s*-?\\d{1,3}(?=\\s*[,}])");

  /** A URL that is passed in another is escaped once more. */
  private static final int URL_LAYERS = 4;

  private final boolean anyCopy;
  private final Set<String> words = new HashSet<>();
  private final Set<Integer> lengths = new TreeSet<>();

  /** For these records, as keys need not be kept if none has a copy. */
  Mentions(Stream<Unusable> records) {
    anyCopy = records.anyMatch(Unusable::mayQuote);
  }

  /** For records that are yet to come. */
  Mentions() {
    anyCopy = true;
  }

  void seek(byte[] key) {
    if (anyCopy && key.length > 0) {
      for (String word : List.of(latin(key), Base64.getEncoder().encodeToString(key))) {
        words.add(word);
        lengths.add(word.length());
      }
    }
  }

  boolean names(Unusable record) {
    return (isOpaque(record) && !words.isEmpty()) || anyText(record, this::hasWord);
  }

  /** Whether it could hold any key unseen. */
  static boolean isOpaque(Unusable record) {
    return record.mayQuote()
        && Set.of(Unusable.UNDECODABLE, Unusable.NO_KEY).contains(record.error());
  }

  static boolean anyText(Unusable record, Predicate<String> test) {
    String message = INDEX.matcher(record.message()).replaceFirst("");
    return record.mayQuote()
        && Stream.of(record.key(), withoutAmounts(record.value()), message.getBytes(UTF_8))
            .filter(Objects::nonNull)
            .flatMap(bytes -> Stream.of(latin(bytes), unescaped(bytes)).distinct())
            .flatMap(Mentions::outOfUrls)
            .anyMatch(test);
  }

  /** Or the key {@code 1} would be found in most increments. */
  private static byte @Nullable [] withoutAmounts(byte @Nullable [] value) {
    if (value == null || !INCREMENT.matcher(latin(value)).find()) {
      return value;
    }
    return AMOUNT.matcher(latin(value)).replaceAll(" ").getBytes(ISO_8859_1);
  }

  private boolean hasWord(String text) {
    for (int start = 0; start < text.length(); start++) {
      if (isEdge(text, start)) {
        for (int length : lengths) {
          int end = start + length;
          if (end <= text.length()
              && isEdge(text, end)
              && words.contains(text.substring(start, end))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  static boolean isEdge(String text, int at) {
    return at == 0
        || at == text.length()
        || !isWord(text.charAt(at - 1))
        || !isWord(text.charAt(at));
  }

  private static boolean isWord(char c) {
    return c < 128 && Character.isLetterOrDigit(c);
  }

  private static String unescaped(byte[] bytes) {
    String text =
        ESCAPE
            .matcher(new String(bytes, UTF_8))
            .replaceAll(escape -> {
              String hex = escape.group(1);
              char c = hex != null ? (char) Integer.parseInt(hex, 16) : plain(escape.group(2));
              return Matcher.quoteReplacement(String.valueOf(c));
            });
    return latin(text.getBytes(UTF_8));
  }

  /** The text, and the same with each layer of a URL's escapes undone. A plus may be a space. */
  private static Stream<String> outOfUrls(String text) {
    return Stream.iterate(text, Mentions::withoutPercents)
        .limit(1 + URL_LAYERS)
        .distinct()
        .flatMap(layer -> Stream.of(layer, withoutPercents(layer.replace('+', ' '))))
        .distinct();
  }

  private static String withoutPercents(String text) {
    return PERCENT
        .matcher(text)
        .replaceAll(escape ->
            Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16))));
  }

  private static char plain(String escaped) {
    int control = "bfnrt".indexOf(escaped);
    return control < 0 ? escaped.charAt(0) : "\b\f\n\r\t".charAt(control);
  }

  private static String latin(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
