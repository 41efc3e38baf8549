package io.tidemark.kafka.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.apache.kafka.common.serialization.Deserializer;
import org.junit.jupiter.api.Test;

class DecodersTest {
  private static final long SEED = 20270108;
  private static final String AVRO =
      """
      {"type": "record", "name": "Event", "fields": [
        {"name": "id", "type": "long"}, {"name": "city", "type": ["null", "string"]},
        {"name": "kind", "type": {"type": "enum", "name": "Kind", "symbols": ["ADD", "DROP"]}},
        {"name": "scores", "type": {"type": "map", "values": "float"}},
        {"name": "flags", "type": {"type": "array", "items": ["boolean", "int", "double"]}},
        {"name": "next", "type": ["null", "Event"]}]}
      """;
  private static final String PROTO =
      """
      name: "e.proto" syntax: "proto3" package: "ads" dependency: "google/protobuf/wrappers.proto"
      enum_type { name: "Kind" value { name: "ADD" number: 0 } }
      message_type { name: "First" }
      message_type { name: "Outer" nested_type { name: "Event"
        field { name: "user_id" number: 1 type: TYPE_UINT64 }
        field { name: "kind" number: 2 type_name: "Kind" }
        field { name: "raw" number: 3 type: TYPE_BYTES label: LABEL_REPEATED }
        field { name: "city" number: 4 type_name: ".google.protobuf.StringValue" }
        field { name: "first" number: 5 type_name: "First" }
        field { name: "s" number: 6 type_name: "SEntry" label: LABEL_REPEATED }
        nested_type { name: "SEntry" options { map_entry: true }
          field { name: "key" number: 1 type: TYPE_INT32 } field { name: "value" number: 2 type: TYPE_FLOAT } } } }
      """;

  private static byte[] avro(Schema schema, Object datum) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = EncoderFactory.get().blockingBinaryEncoder(bytes, null);
    new GenericDatumWriter<>(schema).write(datum, out);
    out.flush();
    return bytes.toByteArray();
  }

  @Test
  void aCustomDecodersValuesAreSpelledAsAnyOthers() {
    var fields = Map.of("a", List.<Object>of("user-17".getBytes(UTF_8), 3.0, 0.0001, 7L));
    assertThat(BoundedJson.of(out -> Decoders.write(fields, out)))
        .asString(UTF_8)
        .isEqualTo("{\"a\":[\"user-17\",3,0.0001,7]}");
  }

  @Test
  void aFieldOfAMissingTypeCannotBeReadButOthersCan() throws IOException {
    String proto =
        "name: 'a' message_type { name: 'A' field { name: 'price' number: 1 type: TYPE_MESSAGE type_name: '.google.type.Money' } field { name: 'n' number: 2 type: TYPE_INT32 } }";
    var decoder =
        new ProtobufFiles(List.of(TextFormat.parse(proto, FileDescriptorProto.class))).decoder("A");
    var fields =
        new Fields(
            Fields.parse(decoder.toJson(new byte[] {10, 2, 16, 7, 16, 1})),
            Fields.NODES::nullNode,
            Fields.NODES.missingNode());
    for (String name : List.of("price.units", "price", "@value")) {
      assertThatThrownBy(() -> fields.find(Fields.Name.of(name)))
          .hasMessageContaining("google.type.Money");
    }
    assertThat(Fields.text(fields.find(Fields.Name.of("n")))).isEqualTo("1");
  }

  @Test
  void aRegistrysPlainBytesHaveNoLength() {
    var decoder = new AvroDecoder(List.of("\"bytes\""));
    assertThat(decoder.forRegistry().toJson("user-17".getBytes(UTF_8)))
        .asString(UTF_8)
        .isEqualTo("\"user-17\"");
    assertThat(decoder.toJson(new byte[] {2, 'a'})).asString(UTF_8).isEqualTo("\"a\"");
  }

  @Test
  void norHasARegistrysDecimal() {
    var decoder =
        new AvroDecoder(
            List.of("{\"type\": \"bytes\", \"logicalType\": \"decimal\", \"precision\": 18}"));
    assertThat(decoder.forRegistry().toJson(new byte[] {2, 17})).asString(UTF_8).isEqualTo("529");
    assertThat(decoder.toJson(new byte[] {2, 17})).asString(UTF_8).isEqualTo("17");
    assertThatThrownBy(() -> decoder.forRegistry().toJson(new byte[0]))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void avroReadsAsTheLibrarySpellsItAndDamageIsOnlyRefused() throws IOException {
    Schema schema = new Schema.Parser().parse(AVRO);
    var decoder = new AvroDecoder(List.of(AVRO));
    var random = new Random(SEED);
    for (Object datum : new RandomData(schema, 500, SEED)) {
      byte[] bytes = avro(schema, datum);
      assertThat(Json.mapper().readTree(decoder.toJson(bytes)))
          .isEqualTo(Json.mapper().readTree(datum.toString()));
      for (int length : List.of(bytes.length - 1, bytes.length + 1)) {
        assertThatThrownBy(() -> decoder.toJson(Arrays.copyOf(bytes, length)))
            .isInstanceOf(IllegalArgumentException.class);
      }
      damage(bytes, decoder, random, 20);
    }
  }

  private static void damage(byte[] bytes, ValueDecoder decoder, Random random, int times) {
    for (int i = 0; i < times; i++) {
      byte[] damaged = bytes.clone();
      damaged[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        assertThat(Json.mapper().readTree(decoder.toJson(damaged)).isObject()).isTrue();
      } catch (IllegalArgumentException refused) {
        assertThat(refused).message().isNotBlank();
      }
    }
  }

  @Test
  void aFewBytesCannotFillTheHeapOrTheStack() {
    var nulls = new AvroDecoder(List.of("{\"type\": \"array\", \"items\": \"null\"}"));
    assertThatThrownBy(() -> nulls.toJson(new byte[] {-2, -1, -1, -1, 7, 0}))
        .isInstanceOf(IllegalArgumentException.class);
    byte[] nested = "\0\0\0\0\0\2".repeat(100_000).getBytes(UTF_8);
    assertThatThrownBy(() -> new AvroDecoder(List.of(AVRO)).toJson(nested))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void floatingPointIsSpelledAsFromParquet() throws IOException {
    String doubles = "{\"type\": \"array\", \"items\": \"double\"}";
    byte[] bytes =
        avro(
            new Schema.Parser().parse(doubles),
            List.of(3.0, 0.0005, 1.25e7, Double.POSITIVE_INFINITY));
    assertThat(new AvroDecoder(List.of(doubles)).toJson(bytes))
        .asString(UTF_8)
        .isEqualTo("[3,0.0005,12500000,\"Infinity\"]");

    var files = new ProtobufFiles(List.of(TextFormat.parse(PROTO, FileDescriptorProto.class)));
    var decoder = (ProtobufDecoder) files.decoder("ads.Outer.Event");
    var event = DynamicMessage.newBuilder(decoder.type());
    TextFormat.merge("s { key: 7 value: 0.0005 }", event);
    assertThat(decoder.toJson(event.build().toByteArray())).asString(UTF_8).contains(":0.0005}");
  }

  @Test
  void anAvroDateIsSpelledAsFromParquet() throws IOException {
    String dates =
        "{\"type\": \"array\", \"items\": {\"type\": \"int\", \"logicalType\": \"date\"}}";
    byte[] bytes = avro(new Schema.Parser().parse(dates), List.of(20_826, -1));
    assertThat(new AvroDecoder(List.of(dates)).toJson(bytes))
        .asString(UTF_8)
        .isEqualTo("[\"2027-01-08\",\"1969-12-31\"]");
  }

  @Test
  void aRecordWithASchemaIdAsksForTheRegistry() {
    var reader = new RecordReader(null, null, null, null);
    assertThatThrownBy(() -> reader.read(null, new byte[] {0, 0, 0, 0, 1, 34}))
        .hasMessageContaining("--schema-registry");
  }

  @Test
  void anAvroDecimalIsANumber() {
    var decoder =
        new AvroDecoder(
            List.of(
                "{\"type\": \"bytes\", \"logicalType\": \"decimal\", \"precision\": 5, \"scale\": 2}"));
    assertThat(decoder.toJson(new byte[] {2, 110})).asString(UTF_8).isEqualTo("1.10");
  }

  @Test
  void protobufShowsEveryFieldAndDamageIsOnlyRefused() throws IOException {
    var files = new ProtobufFiles(List.of(TextFormat.parse(PROTO, FileDescriptorProto.class)));
    var decoder = (ProtobufDecoder) files.decoder("ads.Outer.Event");
    var event = DynamicMessage.newBuilder(decoder.type());
    TextFormat.merge(
        "user_id: 18446744073709551615 raw: ['a', '\\377'] city { value: 'Oslo' } s { key: 7 value: 0.1 }",
        event);
    byte[] bytes = event.build().toByteArray();
    byte[] indexed = new Encoder(0).raw(new byte[] {4, 2, 0}).raw(bytes).toBytes();

    assertThat(decoder.toJson(bytes))
        .isEqualTo(files.indexedToJson(indexed))
        .asString(UTF_8)
        .isEqualTo(
            """
            {"user_id":18446744073709551615,"kind":"ADD","raw":["a",{"base64":"/w=="}],"city":"Oslo","first":null,"s":{"7":0.1}}\
            """);
    assertThat(files.indexedToJson(new byte[] {0})).asString(UTF_8).isEqualTo("{}");
    assertThat(field(decoder, "user_id", 16, 9)).isEqualTo("0");
    assertThat(field(decoder, "s.7", 50, 7, 8, 7, 21, 0, 0, 0, 64, 50, 2, 8, 7)).isEqualTo("0");
    assertThatThrownBy(() -> files.indexedToJson(new byte[] {1, 0}))
        .hasMessageContaining("names no message");
    assertThatThrownBy(() -> field(decoder, "kind", 16, 9))
        .hasMessageContaining("kind has no value 9");
    assertThatThrownBy(() -> decoder.toJson(new byte[] {10, 0}))
        .hasMessageContaining("user_id holds a value of another type");
    damage(indexed, files::indexedToJson, new Random(SEED), 5_000);
  }

  private static String field(ValueDecoder decoder, String name, int... record) {
    var bytes = new ByteArrayOutputStream();
    Arrays.stream(record).forEach(bytes::write);
    var fields =
        new Fields(
            Fields.parse(decoder.toJson(bytes.toByteArray())),
            Fields.NODES::nullNode,
            Fields.NODES.missingNode());
    return fields.find(Fields.Name.of(name)).toString();
  }

  @Test
  void anAvroBigDecimalIsANumber() {
    var decoder =
        new AvroDecoder(List.of("{\"type\": \"bytes\", \"logicalType\": \"big-decimal\"}"));
    assertThat(field(decoder, "@value", 8, 4, 4, 0xe2, 4)).isEqualTo("12.50");
    assertThat(field(decoder, "@value", 6, 2, 7, 3)).isEqualTo("700");
    assertThatThrownBy(() -> field(decoder, "@value", 10, 2, 7, 0xff, 0xff, 0x7f))
        .hasMessageContaining("too long");
  }

  @Test
  void nanIsRefusedAsFromParquetAndItsRecordIsNotCopiedInPart() {
    var decoder = new AvroDecoder(List.of("\"float\""));
    assertThatThrownBy(() -> field(decoder, "@value", 0, 0, 0xc0, 0x7f))
        .hasMessageContaining("NaN");
    assertThatThrownBy(
            () -> new RecordReader(decoder, null, null, null).copy(new byte[] {0, 0, -64, 127}))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void anUnsetOptionalFieldIsNullWhateverItsDefault() throws IOException {
    String proto =
        "name: 'a' message_type { name: 'A' field { name: 'cap' number: 1 type: TYPE_INT32 default_value: '10' } }";
    var decoder =
        new ProtobufFiles(List.of(TextFormat.parse(proto, FileDescriptorProto.class))).decoder("A");
    assertThat(field(decoder, "cap")).isEqualTo("null");
    assertThat(field(decoder, "cap", 8, 10)).isEqualTo("10");
  }

  /** Throws a checked exception, as Kotlin can. */
  public static final class Throwing implements Deserializer<String> {
    @Override
    public String deserialize(String topic, byte[] value) {
      return Throwing.<RuntimeException>raise(
          value.length == 0 ? new IOException() : new StackOverflowError());
    }

    @SuppressWarnings("unchecked")
    private static <T extends Throwable> String raise(Throwable problem) throws T {
      throw (T) problem;
    }
  }

  @Test
  void whateverACustomDecoderThrowsCostsOneRecord() {
    var decoder = Decoders.ofClass(Throwing.class.getName(), new Properties(), "t");
    for (int length : List.of(0, 1)) {
      assertThatThrownBy(() -> decoder.toJson(new byte[length]))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }
}
