package io.tidemark.core;

/** The digest of one state. The stream carries only those on which a majority of origins agree. */
public record StateDigest(long version, long position, Digest digest, UnknownFields unknown) {
  public StateDigest(long version, long position, Digest digest) {
    this(version, position, digest, UnknownFields.NONE);
  }

  /** Field 4 is reserved for the digests of the 64 groups of shards. */
  public void write(FieldWriter out) {
    out.uint(1, version).uint(2, position).value(3, digest, Digest::encode);
    out.unknown(unknown);
  }

  public static StateDigest read(FieldReader in) {
    return new StateDigest(in.uint(1), in.uint(2), in.value(3, Digest::decode), in.unknown());
  }

  /** As releases up to 0.3.0 stored it. */
  public static StateDigest decode(Decoder in) {
    return new StateDigest(in.varint(), in.varint(), Digest.decode(in));
  }
}
