package io.tidemark.rig.workload;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * What a table's keys, names and values look like. Rows of most shapes average about 1 KB, but an
 * encoding that suits one may not suit another, so sizes and speeds are reported for each.
 */
public enum Shape {
  /** Audience segments from a list of 16,000, each with an expiry time. Flatters a dictionary. */
  SEGMENTS(3.68, 0.45),
  /** Ordinary: dotted names of 20 to 50 bytes from a list of 5,000, and one of 200 words. */
  DOTTED(3.05, 0.45),
  /** Ordinary: numeric ids from a list of 100,000, with scores such as 0.734. */
  SCORES(4.33, 0.45),
  /**
   * Ordinary: UUID keys, a million names on a Zipf curve, and row sizes with a long tail. Values
   * are times in milliseconds, {@code time:count} pairs or short random ids.
   */
  EVENTS(3.35, 1.0),
  /** Hostile: the segments' names, with random text as values. */
  TEXT(3.68, 0.45),
  /** Hostile: names that no two rows share, with expiry times. */
  UNIQUE(3.68, 0.45),
  /** Small rows, of about 40 bytes: one short name with a number. */
  SMALL(-1, 0);

  private static final String LOWER_CASE = "abcdefghijklmnopqrstuvwxyz";
  private static final String BASE_36 = LOWER_CASE + "0123456789";
  private static final String BASE_62 = BASE_36 + "ABCDEFGHIJKLMNOPQRSTUVWXYZ";
  private static final List<String> TOPICS =
      List.of("auto", "travel", "finance", "retail", "sports", "health", "home", "tech");
  private static final int EVENT_NAMES = 1_000_000;
  private static final int MAX_TAGS = 20_000;

  private static final List<String> SEGMENT_NAMES = list(16_000, Shape::segmentName);
  private static final List<String> WORDS = list(200, random -> text(LOWER_CASE, 3, 10, random));
  private static final List<String> DOTTED_NAMES = list(5_000, Shape::dottedName);

  private final double widthMu;
  private final double widthSigma;

  Shape(double widthMu, double widthSigma) {
    this.widthMu = widthMu;
    this.widthSigma = widthSigma;
  }

  String key(RandomGenerator random) {
    if (this == EVENTS) {
      long version4 = (random.nextLong() & ~0xf000L) | 0x4000L;
      return new UUID(version4, (random.nextLong() >>> 2) | Long.MIN_VALUE).toString();
    }
    return "u" + HexFormat.of().toHexDigits(random.nextLong());
  }

  /** How many names a row draws: log-normal, as a few users have very many. */
  int width(RandomGenerator random) {
    return 1 + (int) Math.min(MAX_TAGS, Math.exp(random.nextGaussian(widthMu, widthSigma)));
  }

  String name(RandomGenerator random) {
    return switch (this) {
      case SEGMENTS, TEXT -> SEGMENT_NAMES.get(skewed(SEGMENT_NAMES.size(), random));
      case DOTTED -> DOTTED_NAMES.get(skewed(DOTTED_NAMES.size(), random));
      // The multiplier is prime to the modulus, so the ids are distinct and scattered.
      case SCORES -> Long.toString(skewed(100_000, random) * 7_368_787L % 10_000_000);
      case EVENTS -> {
        long rank = (long) Math.pow(EVENT_NAMES + 1, random.nextDouble());
        yield segmentName(new SplittableRandom(rank));
      }
      case SMALL -> "id";
      case UNIQUE -> text(BASE_36, 11, 14, random);
    };
  }

  String value(String name, RandomGenerator random) {
    return switch (this) {
      case SEGMENTS, UNIQUE, SMALL -> Integer.toString(seconds(random));
      case DOTTED -> WORDS.get(random.nextInt(WORDS.size()));
      case SCORES -> "0." + Integer.toString(1000 + random.nextInt(1000)).substring(1);
      case EVENTS ->
          switch (Math.floorMod(name.hashCode(), 3)) {
            case 0 -> Long.toString(seconds(random) * 1000L + random.nextInt(1000));
            case 1 -> seconds(random) + ":" + (1 + skewed(50, random));
            default -> text(BASE_62, 6, 12, random);
          };
      case TEXT -> text(BASE_62, 4, 16, random);
    };
  }

  private static int seconds(RandomGenerator random) {
    return 1_799_000_000 + random.nextInt(30 * 86_400);
  }

  /** A number below {@code bound}, more often a low one. */
  private static int skewed(int bound, RandomGenerator random) {
    double draw = random.nextDouble();
    return (int) (draw * draw * bound);
  }

  private static String segmentName(RandomGenerator random) {
    return TOPICS.get(random.nextInt(TOPICS.size()))
        + "."
        + Integer.toString(random.nextInt(1 << 30), 36);
  }

  private static String dottedName(RandomGenerator random) {
    int length = random.nextInt(20, 51);
    var name = new StringBuilder(TOPICS.get(random.nextInt(TOPICS.size())));
    while (name.length() < length) {
      name.append('.').append(WORDS.get(random.nextInt(WORDS.size())));
    }
    return name.substring(0, length - 1) + text(LOWER_CASE, 1, 1, random);
  }

  private static String text(String alphabet, int shortest, int longest, RandomGenerator random) {
    var text = new char[random.nextInt(shortest, longest + 1)];
    for (int i = 0; i < text.length; i++) {
      text[i] = alphabet.charAt(random.nextInt(alphabet.length()));
    }
    return new String(text);
  }

  private static List<String> list(int size, Function<RandomGenerator, String> draw) {
    var random = new SplittableRandom(0);
    return Stream.generate(() -> draw.apply(random)).limit(size).toList();
  }
}
