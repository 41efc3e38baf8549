package io.tidemark.rig.timing;

import static io.tidemark.rig.timing.Site.expect;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Response;
import io.tidemark.rig.workload.JsonLines;
import io.tidemark.rig.workload.Workload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Times {@code ingest kafka} on each format of record, with a new topic for each run. */
record IngestTimes(Sheet sheet, Site site, Inputs inputs, String broker) {
  private static final List<String> FIELDS = List.of("user", "segment", "score");

  private static final String MAPPING =
      """
      {"op": "set_tags", "key": "${user}", "tags": {"seg:${segment}": "${score}"}}
      """;

  private static final String AVRO_SCHEMA =
      """
      {"type": "record", "name": "Event", "fields": [{"name": "user", "type": "string"},
        {"name": "segment", "type": "string"}, {"name": "score", "type": "string"}]}
      """;

  /** Writes the record with this number. */
  private interface Format {
    void write(int number, OutputStream out) throws IOException;
  }

  void all() throws IOException {
    Workload workload = inputs.workload();
    time(
        "changes",
        "",
        (number, out) -> out.write(JsonLines.change(workload, number).getBytes(UTF_8)));

    Files.writeString(site.file("mapping.json"), MAPPING);
    Files.write(site.file("event.desc"), descriptors());
    String mapped = " --mapping mapping.json";
    time("JSON", mapped, IngestTimes::json);
    time("Protobuf", mapped + " --schema event.desc --message Event", IngestTimes::protobuf);
    try (var registry = new HttpServer()) {
      registry.get(
          "/schemas/ids/1", Permission.OPEN, _ -> Response.json(Map.of("schema", AVRO_SCHEMA)));
      registry.start();
      time("Avro", mapped + " --schema-registry " + registry.url(), IngestTimes::avro);
    }
  }

  private void time(String name, String flags, Format format) throws IOException {
    sheet.time(
        "ingest kafka --until-end, " + name,
        _ -> {
          String topic = "rig-timings-" + UUID.randomUUID();
          fill(topic, format);
          String ingest = "ingest kafka --bootstrap-server " + broker + " --topic " + topic + flags;
          sheet.add("ingest kafka --dry-run", site.tidemark(ingest + " --dry-run"));
          sheet.add("ingest kafka --start-at", site.tidemark(ingest + " --start-at earliest"));
          long before = site.head();
          double millis = site.tidemark(ingest + " --until-end");
          return expect(millis, site.head() - before, inputs.changes());
        });
  }

  private static List<String> values(int number) {
    return List.of("user-" + number % 100_000, "s" + number % 97, "0." + number % 1000);
  }

  private static void json(int number, OutputStream out) throws IOException {
    List<String> values = values(number);
    out.write(
        Json.bytes(
            Json.object("user", values.get(0), "segment", values.get(1), "score", values.get(2))));
  }

  /** Behind the schema's id, as Confluent's serializer writes it. */
  private static void avro(int number, OutputStream out) throws IOException {
    out.write(new byte[] {0, 0, 0, 0, 1});
    BinaryEncoder fields = EncoderFactory.get().directBinaryEncoder(out, null);
    for (String value : values(number)) {
      fields.writeString(value);
    }
  }

  private static void protobuf(int number, OutputStream out) throws IOException {
    CodedOutputStream fields = CodedOutputStream.newInstance(out, 64);
    int field = 1;
    for (String value : values(number)) {
      fields.writeString(field++, value);
    }
    fields.flush();
  }

  private static byte[] descriptors() {
    var files = FileDescriptorSet.newBuilder();
    DescriptorProto.Builder event =
        files.addFileBuilder().setName("event.proto").addMessageTypeBuilder().setName("Event");
    for (String name : FIELDS) {
      event
          .addFieldBuilder()
          .setName(name)
          .setNumber(FIELDS.indexOf(name) + 1)
          .setType(FieldDescriptorProto.Type.TYPE_STRING);
    }
    return files.build().toByteArray();
  }

  private void fill(String topic, Format format) throws IOException {
    var bytes = new ByteArraySerializer();
    Map<String, Object> settings = Map.of("bootstrap.servers", broker, "batch.size", 256 << 10);
    try (var producer = new KafkaProducer<>(settings, bytes, bytes)) {
      for (int number = 0; number < inputs.changes(); number++) {
        var value = new ByteArrayOutputStream();
        format.write(number, value);
        var _ = producer.send(new ProducerRecord<>(topic, value.toByteArray()));
        if (number == 0) {
          producer.flush(); // The broker is still creating the topic.
        }
      }
    }
  }
}
