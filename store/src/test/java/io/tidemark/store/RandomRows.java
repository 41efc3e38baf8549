package io.tidemark.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.Limits;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Deadlines;
import java.util.List;
import java.util.SplittableRandom;

/** Rows of any bytes, with many values at the edge of being a number. */
final class RandomRows {
  private static final List<String> EDGES =
      List.of(
          ("|0|-0|00|007|+5|-|+|.|0.|.5|-.5|0.0|-0.0|-0.01|1.50|1..2|1.2.3|1e5|1-2| 1|1:2|/|:"
                  + "|99999999|100000000|9999999999999999|-9999999999999999|10000000000000000"
                  + "|999999999|1000000000|68719476735|68719476736|99999999999|100000000000"
                  + "|5.0E-4|5e-05|-1.5e+7|1e|e5|1e+|1.e5|1e5.0|1e1e1|0e999|1e999|1e-999|4.9E-324"
                  + "|1.7976931348623E308|1.2345678901234567E-5|1e99999999999999999999"
                  + "|0.00000001|0.000000001|99999999.99999999|9223372036854775807"
                  + "|9223372036854775808|-9223372036854775808|-9223372036854775809"
                  + "|0.1234567890123456789012|000000000000000000000000007")
              .split("\\|"));

  private final SplittableRandom random;

  private boolean timed;

  RandomRows(SplittableRandom random) {
    this.random = random;
  }

  RandomRows withDeadlines() {
    timed = true;
    return this;
  }

  byte[] bytes(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  byte[] name() {
    return switch (random.nextInt(40)) {
      case 0 -> bytes(random.nextInt(3));
      case 1 -> "n".repeat(random.nextInt(125, 131)).getBytes(ISO_8859_1);
      case 2 -> new byte[random.nextInt(9) == 0 ? Limits.TAG_NAME_BYTES : random.nextInt(20)];
      case 3, 4, 5 -> bytes(random.nextInt(30));
      default -> ("topic." + random.nextInt(1 << random.nextInt(13))).getBytes(ISO_8859_1);
    };
  }

  byte[] value(int kind) {
    long number = random.nextLong() >> random.nextInt(64);
    String text =
        switch (kind) {
          case 0 -> EDGES.get(random.nextInt(EDGES.size()));
          case 1 -> Long.toString(number);
          case 2 -> Long.toString(1_799_000_000 + random.nextInt(1000));
          case 3 -> number % 1000 + "." + random.nextLong(1L << random.nextInt(34));
          case 4 -> number + ":" + random.nextInt(50);
          case 5 -> "7".repeat(random.nextInt(300));
          case 6 -> "1";
          default -> new String(bytes(random.nextInt(1 << random.nextInt(10))), ISO_8859_1);
        };
    return text.getBytes(ISO_8859_1);
  }

  Tags tags() {
    var tags = new Tags.Builder();
    int kinds = random.nextInt(1, 9);
    int firstKind = random.nextInt(8);
    int timedPercent = timed && random.nextInt(3) == 0 ? random.nextInt(120) : 0;
    for (int i = random.nextInt(1 << random.nextInt(random.nextInt(20) == 0 ? 12 : 7));
        i > 0;
        i--) {
      long deadline =
          timed && random.nextInt(100) < timedPercent
              ? 1 + (random.nextLong(Deadlines.LATEST) >> random.nextInt(32))
              : Deadlines.NEVER;
      tags.put(name(), value((firstKind + random.nextInt(kinds)) % 8), deadline);
    }
    if (random.nextInt(100) == 0) {
      tags.put(name(), bytes(random.nextInt(16_000, 17_000)));
    }
    return tags.build();
  }

  static byte[] row(byte[] key, Tags tags) {
    return new Encoder().bytes(key).raw(tags.encoded()).toBytes();
  }
}
