package io.tidemark.api.write;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;

/**
 * Where clients find the origins that vote.
 *
 * @param version counts the changes of members, so that an older list never replaces a newer one
 */
public record OriginUrls(long version, List<String> urls) {
  /** Names them in an origin's answers over HTTP, with commas between. */
  public static final String HEADER = "Tidemark-Origins";

  /** The members have never changed. */
  public static final OriginUrls NONE = new OriginUrls(0, List.of());

  void write(FieldWriter out) {
    out.uint(1, version).strings(2, urls);
  }

  static OriginUrls read(FieldReader in) {
    return new OriginUrls(in.uint(1), in.strings(2));
  }
}
