package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedOutputStream;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.codec.MissingFeatureException;
import io.tidemark.core.version.Manifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Numbered fields, held to Google's implementation of the same wire format. */
class FieldsTest {
  private final Samples samples = new Samples();

  @Test
  void theBytesAreThoseOfProtocolBuffersAndAreReadInAnyOrder() throws IOException {
    for (int round = 0; round < 2000; round++) {
      var ours = new Encoder(0);
      var out = new FieldWriter(ours);
      var theirs = new ByteArrayOutputStream();
      var reference = CodedOutputStream.newInstance(theirs);
      var checks = new ArrayList<Consumer<FieldReader>>();
      for (int field = 1; field < 1 << 28; field += 1 + samples.random.nextInt(4 * field)) {
        checks.add(writeAny(field, out, reference));
      }
      reference.flush();
      assertThat(ours.toBytes()).isEqualTo(theirs.toByteArray());

      var in = FieldReader.of(theirs.toByteArray());
      Collections.shuffle(checks, samples.random);
      checks.forEach(check -> check.accept(in));
      assertThat(in.unknown().isEmpty()).isTrue();
    }
  }

  private Consumer<FieldReader> writeAny(int field, FieldWriter out, CodedOutputStream reference)
      throws IOException {
    long number = samples.anyLong();
    return switch (samples.random.nextInt(5)) {
      case 0 -> {
        out.optionalUint(field, number);
        reference.writeUInt64(field, number);
        yield in -> assertThat(in.optionalUint(field)).isEqualTo(number);
      }
      case 1 -> {
        out.fixed(field, number | 1);
        reference.writeFixed64(field, number | 1);
        yield in -> assertThat(in.fixed(field)).isEqualTo(number | 1);
      }
      case 2 -> {
        out.real(field, number + 0.5);
        reference.writeDouble(field, number + 0.5);
        yield in -> assertThat(in.real(field)).isEqualTo(number + 0.5);
      }
      case 3 -> {
        List<String> texts = List.of("", "\u00e9\ud83c\udf0a" + number);
        out.strings(field, texts);
        reference.writeString(field, texts.get(0));
        reference.writeString(field, texts.get(1));
        yield in -> assertThat(in.strings(field)).isEqualTo(texts);
      }
      default -> {
        // Around the sizes at which a length takes one more byte.
        int edge = List.of(8, 128, 16_384).get(samples.random.nextInt(3));
        byte[] bytes = samples.bytes(edge - samples.random.nextInt(7));
        out.message(field, to -> to.bytes(1, bytes));
        reference.writeTag(field, 2);
        reference.writeUInt32NoTag(CodedOutputStream.computeByteArraySize(1, bytes));
        reference.writeByteArray(1, bytes);
        yield in -> assertThat(in.<byte[]>message(field, inner -> inner.bytes(1))).isEqualTo(bytes);
      }
    };
  }

  @Test
  void aDefaultTakesNoBytesAndAnAbsentFieldHasIt() {
    byte[] bytes =
        FieldWriter.toBytes(
            out -> out.uint(1, 0).uint(2, -1, -1).string(3, "").bool(4, false).uuid(5, null));
    assertThat(bytes).isEmpty();

    var in = FieldReader.of(bytes);
    assertThat(in.uint(1)).isZero();
    assertThat(in.uint(2, -1)).isEqualTo(-1);
    assertThat(in.string(3)).isEmpty();
    assertThat(in.optionalBool(4)).isNull();
    assertThat(in.uints(6)).isEmpty();
    assertThatThrownBy(() -> in.uuid(5)).hasMessage("field 5 is missing");
  }

  /** One of each type. */
  private static byte[] laterFields() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = CodedOutputStream.newInstance(bytes);
    out.writeUInt64(900, -1);
    out.writeFixed64(901, 2);
    out.writeString(902, "three");
    out.writeFixed32(903, 4);
    out.flush();
    return bytes.toByteArray();
  }

  @Test
  void aTickKeepsALaterReleasesFieldsOnAnotherClock() throws IOException {
    var tick = new Tick(1, 2, 3);
    byte[] sent = new Encoder().raw(laterFields()).raw(FieldWriter.toBytes(tick::write)).toBytes();

    Tick read = Tick.read(FieldReader.of(sent));

    assertThat(read).isEqualTo(tick);
    assertThat(FieldWriter.toBytes(read.at(9)::write))
        .isEqualTo(
            new Encoder().raw(FieldWriter.toBytes(tick.at(9)::write)).raw(laterFields()).toBytes());
  }

  @Test
  void aCatalogKeepsThemInTheVeryItemThatHadThem() throws IOException {
    byte[] later = laterFields();
    var node = new Node("later", Role.RELAY, "z", "", "");
    for (int round = 0; round < 100; round++) {
      Catalog catalog = samples.catalog();
      var sent = new Encoder().raw(catalog.toBytes());
      new FieldWriter(sent)
          .value(3, node, (each, to) -> to.raw(FieldWriter.toBytes(each::write)).raw(later));

      byte[] forwarded = Catalog.fromBytes(sent.raw(later).toBytes()).toBytes();

      FieldReader in = new Decoder(forwarded, 1, forwarded.length - 1).fields();
      assertThat(forwarded).hasSize(sent.length());
      assertThat(in.string(902)).isEqualTo("three");
      assertThat(in.messages(3, each -> each.string(902)))
          .endsWith("three")
          .containsOnlyOnce("three");
    }
  }

  @Test
  void aLaterReleasesConstantIsReadAsAKnownOneAndForwardedAsItCame() {
    var in =
        FieldReader.of(
            FieldWriter.toBytes(out -> out.message(1, to -> to.uint(1, 99).string(2, "why"))));
    Problem problem = in.message(1, Problem::read);
    assertThat(problem).isEqualTo(new Problem(Problem.Kind.FAILURE, "why"));

    byte[] forwarded =
        FieldWriter.toBytes(out -> out.message(1, problem::write).unknown(in.unknown()));
    assertThat(FieldReader.of(forwarded).view(1).fields().uint(1)).isEqualTo(99);
  }

  @Test
  void aLimitOnItemsCoversFieldsAtEveryDepth() {
    byte[] bytes =
        FieldWriter.toBytes(
            out -> out.message(1, to -> to.strings(7, Collections.nCopies(10, ""))));
    assertThat(new Decoder(bytes).allowing(11).fields().view(1).fields().strings(7)).hasSize(10);
    assertThatThrownBy(() -> new Decoder(bytes).allowing(10).fields().view(1).fields())
        .hasMessage("too many items");
  }

  @Test
  void aFieldOfAnotherTypeIsMalformed() {
    var in = FieldReader.of(FieldWriter.toBytes(out -> out.string(1, "text")));
    assertThatThrownBy(() -> in.uint(1)).isInstanceOf(MalformedException.class);
  }

  @Test
  void aManifestOrBatchThatNeedsAMissingFeatureIsRefusedByItsName() {
    byte[] needs = FieldWriter.toBytes(out -> out.strings(Features.FIELD, List.of("later")));
    byte[] manifest = new Encoder().raw(samples.manifest().toBytes()).raw(needs).toBytes();
    assertThatThrownBy(() -> Manifest.fromBytes(manifest)).hasMessageContaining("feature later");

    Batch batch = samples.batch();
    Batch plain = PlainLayout.batch(0, 0, 0, batch.contents());
    var grouped = new Decoder(batch.raw());
    var withField = new Encoder().raw(grouped.raw(4));
    withField.bytes(new Encoder().raw(grouped.bytes()).raw(needs).toBytes()).raw(grouped.rest());
    for (Encoder raw : List.of(new Encoder().raw(plain.raw()).u8(3).raw(needs), withField)) {
      assertThatThrownBy(Batch.ofRaw(0, batch.count(), 0, 0, raw.toBytes())::writes)
          .isInstanceOf(MissingFeatureException.class)
          .hasMessageContaining("feature later");
    }
  }

  @Test
  void aCatalogWithAMissingFeatureGivesItsNameAndTreeWhateverElseHasChanged() {
    Catalog catalog = samples.catalog().withFeatures(List.of("later"));
    var sent = new Encoder().raw(catalog.toBytes());
    new FieldWriter(sent).uint(4, 7);

    assertThatThrownBy(() -> Catalog.fromBytes(sent.toBytes()))
        .isInstanceOf(MissingFeatureException.class);
    Catalog read = Catalog.fromBytesOrTree(sent.toBytes());

    assertThat(read.features()).containsExactly("later");
    assertThat(read.nodes()).isEqualTo(catalog.nodes());
    assertThat(read.versions()).isEmpty();
  }
}
