package io.tidemark.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.row.PackedChunk;
import io.tidemark.core.version.Manifest;
import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Every format reads back what it wrote, and meets any other bytes with one kind of exception. */
class EncodingsTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 300);
  private static final int DAMAGES_PER_ROUND = 30;

  private record Format<T>(
      String name, Supplier<T> sample, Function<T, byte[]> write, Function<byte[], T> read) {}

  private final Samples samples = new Samples();
  private final SplittableRandom random = samples.random;

  private static <T> Format<T> part(
      String name, Supplier<T> sample, BiConsumer<T, Encoder> write, Function<Decoder, T> read) {
    return new Format<>(
        name,
        sample,
        value -> {
          var out = new Encoder(0);
          write.accept(value, out);
          return out.toBytes();
        },
        bytes -> Decoder.whole(bytes, read));
  }

  private static <T> Format<T> message(
      String name,
      Supplier<T> sample,
      BiConsumer<T, FieldWriter> write,
      Function<FieldReader, T> read) {
    return part(
        name,
        sample,
        (value, out) -> write.accept(value, new FieldWriter(out)),
        in -> read.apply(in.fields()));
  }

  @TestFactory
  Stream<DynamicTest> formats() {
    return Stream.<Format<?>>of(
            part("number", samples::anyLong, (value, out) -> out.varint(value), Decoder::varint),
            part("change", () -> samples.change(samples.name()), Change::encode, Change::decode),
            part("write", samples::write, Write::encode, Write::decode),
            part("batch", samples::batch, Batch::encode, EncodingsTest::readBatch),
            message("health", samples::health, Health::write, Health::read),
            message(
                "tick",
                () ->
                    new Tick(
                        samples.position(),
                        samples.anyLong(),
                        samples.anyLong(),
                        samples.position()),
                Tick::write,
                Tick::read),
            message(
                "digest",
                () -> new StateDigest(samples.position(), samples.position(), samples.digest()),
                StateDigest::write,
                StateDigest::read),
            new Format<>("tags", samples::tags, Tags::encoded, Tags::fromEncoded),
            new Format<>("chunk", samples::chunk, RowChunk::pack, EncodingsTest::readChunk),
            new Format<>("manifest", samples::manifest, Manifest::toBytes, Manifest::fromBytes),
            new Format<>("catalog", samples::catalog, Catalog::toBytes, Catalog::fromBytes))
        .map(format -> DynamicTest.dynamicTest(format.name, () -> check(format)));
  }

  @Test
  void aStoredRolloutOfRelease3KeepsTheStagingPercentThatItHidInItsShare() {
    for (double share : new double[] {0, 0.1, 0.4, 0.7, 1}) {
      for (int percent : new int[] {0, 37, 100}) {
        var out = new Encoder().u8(3).uuid(new UUID(1, 2)).varint(9).varint(0).varint(0).varint(1);
        out.bool(true).varint(2).varint(0).i64(Double.doubleToLongBits(share - percent / 1e9));
        assertThat(Catalog.fromBytes(out.varint(0).i64(0).varint(0).toBytes()).rollout())
            .isEqualTo(new Catalog.Rollout(2, List.of(), share, percent));
      }
    }
  }

  private static Batch readBatch(Decoder in) {
    Batch batch = Batch.decode(in);
    assertThat(batch.changes()).hasSize(batch.count());
    return batch;
  }

  private static RowChunk readChunk(byte[] bytes) {
    RowChunk chunk = RowChunk.unpack(bytes);
    for (var at = chunk.cursor(); at.next(); ) {
      assertThat(at.tagsLength()).isBetween(0, chunk.entries().length - at.tagsOffset());
    }
    var used = new Encoder().raw(new byte[chunk.length() + 100]);
    assertThat(PackedChunk.open(bytes, used).toCanonical().pack()).isEqualTo(chunk.pack());
    return chunk;
  }

  private <T> void check(Format<T> format) {
    for (int round = 0; round < ROUNDS; round++) {
      T value = format.sample.get();
      byte[] bytes = format.write.apply(value);
      assertThat(format.read.apply(bytes)).usingRecursiveComparison().isEqualTo(value);
      for (int i = 0; i < DAMAGES_PER_ROUND; i++) {
        try {
          byte[] accepted = format.write.apply(format.read.apply(damage(bytes)));
          assertThat(format.write.apply(format.read.apply(accepted))).isEqualTo(accepted);
        } catch (MalformedException e) {
          assertThat(e).hasMessageMatching(".+");
        }
      }
    }
  }

  private byte[] damage(byte[] bytes) {
    // Headers hold most of the lengths.
    int at = random.nextInt(1 + (random.nextBoolean() ? bytes.length : Math.min(bytes.length, 40)));
    var out = new Encoder().raw(bytes, 0, at);
    switch (random.nextInt(4)) {
      case 0 -> out.raw(samples.bytes(random.nextInt(3)));
      case 1 -> out.varint(samples.anyLong());
      case 2 -> out.u8(0);
      default -> out.u8(at < bytes.length ? bytes[at] ^ (1 << random.nextInt(8)) : 1);
    }
    int rest = random.nextInt(8) == 0 ? bytes.length : Math.min(bytes.length, at + 1);
    return out.raw(bytes, rest, bytes.length - rest).toBytes();
  }

  @Test
  void aNumberHasOnlyOneEncoding() {
    for (int i = 0; i < 100_000; i++) {
      byte[] bytes = samples.bytes(random.nextInt(1, 12));
      for (int at = 0; at < bytes.length; at++) {
        bytes[at] = (byte) (at < bytes.length - 1 ? bytes[at] | 0x80 : bytes[at] & 0x03);
      }
      try {
        assertThat(new Encoder().varint(Decoder.whole(bytes, Decoder::varint)).toBytes())
            .isEqualTo(bytes);
      } catch (MalformedException e) {
        assertThat(bytes.length >= 10 || bytes[bytes.length - 1] == 0).isTrue();
      }
    }
  }

  @Test
  void damageToABatchsWritesOrPlaceFailsItsChain() {
    for (int round = 0; round < ROUNDS; round++) {
      Batch batch = samples.batch();
      var moved =
          new Batch(
              batch.after() + 1,
              batch.count(),
              batch.chainBefore(),
              batch.chain(),
              0,
              batch.packed());
      assertThatThrownBy(moved::writes).isInstanceOf(MalformedException.class);
      var damaged =
          new Batch(
              batch.after(),
              batch.count(),
              batch.chainBefore(),
              batch.chain(),
              0,
              damage(batch.packed()));
      try {
        assertThat(damaged.writes()).isEqualTo(batch.writes());
      } catch (MalformedException e) {
        assertThat(damaged.packed()).isNotEqualTo(batch.packed());
      }
    }
  }

  @Test
  void anUnknownFormatVersionIsRefusedByName() {
    byte[] bytes = samples.manifest().toBytes();
    bytes[0] = 9;
    assertThatThrownBy(() -> Manifest.fromBytes(bytes))
        .hasMessageContaining("manifest format version 9");
  }

  @Test
  void digestsAddAndSubtractAs128BitNumbers() {
    for (int i = 0; i < 10_000; i++) {
      Digest a = samples.digest();
      Digest b = samples.digest();
      assertThat(number(a.plus(b)))
          .isEqualTo(number(a).add(number(b)).mod(BigInteger.ONE.shiftLeft(128)));
      assertThat(a.plus(b).minus(b)).isEqualTo(a);
    }
  }

  private static BigInteger number(Digest digest) {
    return new BigInteger(digest.toString(), 16);
  }

  /**
   * These are xxHash's published values for empty input. Stored chunks and digests depend on them.
   */
  @Test
  void keysAndRowsAreHashedWithPlainXxh3() {
    assertThat(Shards.hash(new byte[0], 0, 0)).isEqualTo(0x2D06800538D394C2L);
    assertThat(Digest.ofBytes(new byte[0], 0, 0)).hasToString("99aa06d3014798d86001c324468d497f");
  }

  @Test
  void aRowsDigestIsItsKeysHashTimesOneMoreThanTheSumOfItsTags() {
    for (int round = 0; round < ROUNDS; round++) {
      byte[] key = samples.bytes(random.nextInt(20));
      var row = new Encoder().bytes(key);
      BigInteger sum = BigInteger.ONE;
      for (int tags = random.nextInt(9); tags > 0; tags--) {
        byte[] name = ("n" + (9 - tags)).getBytes(UTF_8);
        long number = random.nextLong(-1L << 50, 1L << 50) >> random.nextInt(50);
        boolean numeric = random.nextBoolean();
        byte[] value = ((numeric ? "" : "0") + number).getBytes(UTF_8);
        byte[] tag = new Encoder().bytes(name).bytes(value).toBytes();
        row.raw(tag);
        long ofName = Hashing.xxh3_64().hashBytesToLong(name) | Long.MIN_VALUE;
        long ofValue =
            numeric
                ? Hashing.xxh3_64(2).hashLongToLong(number << 4)
                : Hashing.xxh3_64(1).hashBytesToLong(value);
        sum =
            sum.add(number(new Digest(0, ofName)).multiply(number(new Digest(0, ofValue))))
                .add(BigInteger.valueOf(tag.length));
      }
      BigInteger product = sum.multiply(number(Digest.ofBytes(key, 0, key.length)).setBit(0));
      assertThat(number(Digest.ofRow(row.array(), 0, row.length())))
          .isEqualTo(product.mod(BigInteger.ONE.shiftLeft(128)));
    }
  }
}
