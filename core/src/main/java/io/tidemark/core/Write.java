package io.tidemark.core;

import java.util.ArrayList;
import java.util.List;

/**
 * Changes that are saved and shown all or nothing, as the log holds them.
 *
 * @param source the feed that they came from, or empty
 * @param offsets each change's offset in its source; empty when there is no source
 */
public record Write(List<Change> changes, String source, List<Long> offsets) {
  public Write {
    if (offsets.size() != (source.isEmpty() ? 0 : changes.size())) {
      throw new IllegalArgumentException("each change from a source needs an offset");
    }
  }

  public static Write of(List<Change> changes) {
    return new Write(changes, "", List.of());
  }

  public void encode(Encoder out) {
    out.list(changes, Change::encode).string(source);
    offsets.forEach(out::varint);
  }

  public static Write decode(Decoder in) {
    List<Change> changes = in.list(Change::decode);
    String source = in.string();
    var offsets = new ArrayList<Long>();
    while (!source.isEmpty() && offsets.size() < changes.size()) {
      offsets.add(in.varint());
    }
    return new Write(changes, source, offsets);
  }
}
