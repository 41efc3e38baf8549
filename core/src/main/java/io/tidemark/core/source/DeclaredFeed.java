package io.tidemark.core.source;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;

/**
 * A continuous feed, as {@link Cursors} carry it.
 *
 * @param sources also those that have never written, and so have no cursor
 * @param ended true only in what a batch states, for one that was retired
 */
public record DeclaredFeed(String name, List<String> sources, boolean ended) {
  public DeclaredFeed {
    sources = List.copyOf(sources);
  }

  void write(FieldWriter out) {
    out.string(1, name).strings(2, sources).bool(3, ended);
  }

  static DeclaredFeed read(FieldReader in) {
    return new DeclaredFeed(in.string(1), in.strings(2), in.bool(3));
  }

  /** As releases up to 0.3.0 stored it. */
  void encode(Encoder out) {
    out.string(name).list(sources, (source, to) -> to.string(source)).bool(ended);
  }

  static DeclaredFeed decode(Decoder in) {
    return new DeclaredFeed(in.string(), in.list(Decoder::string), in.bool());
  }
}
