package io.tidemark.cli.ingest;

import io.tidemark.kafka.records.Decoders;
import io.tidemark.kafka.records.Mapping;
import io.tidemark.kafka.records.RecordReader;
import io.tidemark.kafka.records.RecordReader.KeyFormat;
import io.tidemark.kafka.records.RecordReader.Tombstones;
import io.tidemark.kafka.records.SchemaRegistry;
import io.tidemark.kafka.records.ValueDecoder;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say how a Kafka record becomes changes. Mix it in. */
final class RecordOptions {
  @Option(
      names = "--schema-registry",
      paramLabel = "URL[,...]",
      description = "Values are Avro, Protobuf or JSON with a schema in this registry.")
  @Nullable String registry;

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description =
          "Values are bare Avro with this schema, or with --message, Protobuf with these descriptors.")
  @Nullable Path schema;

  @Option(
      names = "--message",
      paramLabel = "NAME",
      description = "For --schema: the full name of the Protobuf message.")
  @Nullable String message;

  @Option(
      names = "--decoder",
      paramLabel = "CLASS",
      description = "A Kafka Deserializer from --plugin that turns a value into JSON.")
  @Nullable String decoderClass;

  @Option(
      names = "--mapping",
      paramLabel = "FILE",
      description =
          "Rules that make changes of a record's fields. Without it, a value is a change.")
  @Nullable Path mapping;

  @Option(
      names = "--key-format",
      paramLabel = "raw|json|registry",
      description = "How a record's key is written. Default: raw.")
  @Nullable KeyFormat keyFormat;

  @Option(
      names = "--tombstones",
      paramLabel = "delete|ignore",
      description =
          "A record with no value deletes the row of its key, or is passed over. Without this it is set aside.")
  @Nullable Tombstones tombstones;

  RecordReader reader(Properties properties, String topic) throws IOException {
    if (Stream.of(registry, schema, decoderClass).filter(Objects::nonNull).count() > 1) {
      throw new Failure("give only one of --schema-registry, --schema and --decoder");
    } else if (message != null && schema == null) {
      throw new Failure("--message needs --schema");
    } else if (keyFormat == KeyFormat.REGISTRY && registry == null) {
      throw new Failure("--key-format registry needs --schema-registry");
    }
    return new RecordReader(
        decoder(properties, topic),
        keyFormat,
        mapping == null ? null : Mapping.read(mapping),
        tombstones);
  }

  /** Changes when these flags do, or the files that they name. */
  String fingerprint() throws IOException {
    var sum = new CRC32C();
    sum.update(
        Arrays.<@Nullable Object>asList(registry, message, decoderClass, keyFormat, tombstones)
            .toString()
            .getBytes(StandardCharsets.UTF_8));
    for (Path file : Arrays.asList(schema, mapping)) {
      if (file != null && Files.isRegularFile(file)) {
        sum.update(Files.readAllBytes(file));
      }
    }
    return Long.toHexString(sum.getValue());
  }

  private @Nullable ValueDecoder decoder(Properties properties, String topic) throws IOException {
    if (registry != null) {
      return new SchemaRegistry(registry, properties);
    } else if (schema != null) {
      return Decoders.ofSchema(schema, message);
    }
    return decoderClass == null ? null : Decoders.ofClass(decoderClass, properties, topic);
  }
}
