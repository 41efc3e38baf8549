package io.tidemark.core;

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

  void encode(Encoder out) {
    out.string(name).list(sources, (source, to) -> to.string(source)).bool(ended);
  }

  static DeclaredFeed decode(Decoder in) {
    return new DeclaredFeed(in.string(), in.list(Decoder::string), in.bool());
  }
}
