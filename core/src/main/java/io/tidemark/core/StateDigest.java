package io.tidemark.core;

/** The digest of one state. The stream carries only those on which a majority of origins agree. */
public record StateDigest(long version, long position, Digest digest) {
  public void encode(Encoder out) {
    digest.encode(out.varint(version).varint(position));
  }

  public static StateDigest decode(Decoder in) {
    return new StateDigest(in.varint(), in.varint(), Digest.decode(in));
  }
}
