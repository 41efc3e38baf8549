package io.tidemark.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.digest.StateDigest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SliceTest {
  private static List<Slice> all(int count) {
    return IntStream.range(0, count).mapToObj(index -> new Slice(index, count)).toList();
  }

  @Test
  void everyKeyIsInTheGroupsOfExactlyTheSliceThatTheFunctionNames() {
    for (int count = 1; count <= 64; count++) {
      for (int i = 0; i < 500; i++) {
        byte[] key = ("key-" + i).getBytes(UTF_8);
        assertThat(all(count).stream().filter(slice -> slice.groups().hasShard(Shards.of(key))))
            .containsExactly(Slice.holding(key, count));
      }
      for (Slice slice : all(count)) {
        assertThat(slice.groups().size()).isBetween(64 / count, Math.ceilDiv(64, count));
        assertThat(Groups.of(slice.groups().shards())).isEqualTo(slice.groups());
        assertThat(Slice.parse(slice.toString())).isEqualTo(slice);
        var node = new Node("n", Role.SUBSCRIBER, "z", "", "").holding(slice);
        assertThat(Node.read(FieldReader.of(FieldWriter.toBytes(node::write)))).isEqualTo(node);
      }
    }
  }

  @Test
  void theFunctionIsTheTopOfThePublishedHash() {
    // XXH3-64 of no bytes is 0x2D06800538D394C2.
    assertThat(Slice.holding("", 64).index()).isEqualTo(0x2D >> 2);
  }

  @Test
  void whatIsOutOfRangeOrMisspeltIsRefused() {
    for (String text :
        List.of("4/4", "0/0", "0/65", "-1/4", "1", "", "1/", "a/b", "1/4/2", "1/99999999999")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Slice.parse(text))
          .withMessageContaining("slice");
    }
    byte[] fifthOfFour = FieldWriter.toBytes(out -> out.uint(1, 4).uint(2, 3));
    assertThatThrownBy(() -> Slice.read(FieldReader.of(fifthOfFour)))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void mergedDigestsAnswerForTheirSlicesAndNeverWronglyForOthers() {
    var random = new SplittableRandom(1);
    List<Digest> shards =
        Stream.generate(() -> new Digest(random.nextLong(), random.nextLong()))
            .limit(Shards.COUNT)
            .toList();
    for (int round = 0; round < 100; round++) {
      List<Slice> cut = all(random.nextInt(1, 65));
      Slice held = cut.get(random.nextInt(cut.size()));
      long ends = GroupDigests.endsFor(held.groups()) | random.nextLong();
      var sent = new StateDigest(1, 2, Digest.ZERO, GroupDigests.ofShards(shards).merged(ends));
      StateDigest got = StateDigest.read(FieldReader.of(FieldWriter.toBytes(sent::write)));

      assertThat(got).isEqualTo(sent);
      assertThat(got.groups().of(held.groups())).isNotNull();
      for (Slice any : cut) {
        Digest right =
            any.groups().shards().stream().mapToObj(shards::get).reduce(Digest.ZERO, Digest::plus);
        assertThat(got.groups().of(any.groups())).isIn(right, null);
      }
    }
  }
}
