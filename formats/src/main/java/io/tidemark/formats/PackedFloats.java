package io.tidemark.formats;

import io.tidemark.core.codec.Encoder;

/** A list of floats as one tag's value: IEEE 754 floats of 32 bits, little-endian. */
public final class PackedFloats {
  private PackedFloats() {}

  /**
   * Appends the nearest float. Zero has no sign, so that a build and a feed give the same bytes.
   *
   * @param list its name, for a refusal
   */
  public static void append(double number, Encoder out, String list) {
    float nearest = (float) number + 0f;
    if (!Float.isFinite(nearest)) {
      throw new FormatException(
          "the list %s holds %s, which is no finite float of 32 bits".formatted(list, number));
    }
    int bits = Float.floatToRawIntBits(nearest);
    for (int shift = 0; shift < Float.SIZE; shift += Byte.SIZE) {
      out.u8(bits >>> shift & 0xFF);
    }
  }
}
