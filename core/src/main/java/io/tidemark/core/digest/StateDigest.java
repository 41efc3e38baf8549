package io.tidemark.core.digest;

import io.tidemark.core.Groups;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.UnknownFields;
import org.jspecify.annotations.Nullable;

/**
 * The digest of one state. The stream carries only those on which a majority of origins agree.
 *
 * @param groups split only where the slices that hosts hold begin and end
 */
public record StateDigest(
    long version, long position, Digest digest, GroupDigests groups, UnknownFields unknown) {
  public StateDigest(long version, long position, Digest digest) {
    this(version, position, digest, GroupDigests.NONE);
  }

  public StateDigest(long version, long position, Digest digest, GroupDigests groups) {
    this(version, position, digest, groups, UnknownFields.NONE);
  }

  /** That of the state's rows in these groups; null if it does not tell. */
  public @Nullable Digest digestOf(Groups some) {
    return some.isAll() ? digest : groups.of(some);
  }

  public void write(FieldWriter out) {
    out.uint(1, version).uint(2, position).value(3, digest, Digest::encode);
    groups.write(out, 4);
    out.unknown(unknown);
  }

  public static StateDigest read(FieldReader in) {
    return new StateDigest(
        in.uint(1),
        in.uint(2),
        in.value(3, Digest::decode),
        GroupDigests.read(in, 4),
        in.unknown());
  }

  /** As releases up to 0.3.0 stored it. */
  public static StateDigest decode(Decoder in) {
    return new StateDigest(in.varint(), in.varint(), Digest.decode(in));
  }
}
