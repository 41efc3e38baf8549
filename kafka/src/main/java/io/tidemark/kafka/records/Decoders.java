package io.tidemark.kafka.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.FloatingPoint;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.avro.AvroRuntimeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;

/** The decoders that need no registry. */
public final class Decoders {
  private static final int FILE_BYTES = 16 << 20;

  private Decoders() {}

  /**
   * @param message the full name of a message in a set of Protobuf descriptors; null for Avro
   */
  public static ValueDecoder ofSchema(Path file, @Nullable String message) throws IOException {
    byte[] bytes = read(file);
    try {
      return message == null
          ? new AvroDecoder(List.of(Json.mapper().readTree(bytes).toString()))
          : new ProtobufFiles(FileDescriptorSet.parseFrom(bytes).getFileList()).decoder(message);
    } catch (IOException | IllegalArgumentException | AvroRuntimeException | JacksonException e) {
      throw new Failure(
          "%s: %s. Give an Avro schema, or --message and the output of protoc --include_imports --descriptor_set_out"
              .formatted(file, e.getMessage()),
          e);
    }
  }

  static byte[] read(Path file) throws IOException {
    try (var in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(FILE_BYTES);
      if (in.read() >= 0) {
        throw new Failure(file + " is larger than 16 MiB");
      }
      return bytes;
    }
  }

  /** A build refuses NaN too. */
  static void writeFloat(JsonGenerator out, Number number) {
    if (Double.isNaN(number.doubleValue())) {
      Unreadable.write(out, "NaN may mean no value, so send null or text");
    } else {
      FloatingPoint.write(out, number);
    }
  }

  /** Spells bytes and numbers as the other decoders do. */
  static void write(@Nullable Object value, JsonGenerator out) {
    switch (value) {
      case null -> out.writeNull();
      case byte[] bytes -> BytesJson.write(out, bytes);
      case Float number -> writeFloat(out, number);
      case Double number -> writeFloat(out, number);
      case Map<?, ?> map -> {
        out.writeStartObject();
        map.forEach((name, each) ->
            write(each, out.writeName(Json.mapper().convertValue(name, String.class))));
        out.writeEndObject();
      }
      case Collection<?> list -> {
        out.writeStartArray();
        list.forEach(each -> write(each, out));
        out.writeEndArray();
      }
      default -> Json.mapper().writeValue(out, value);
    }
  }

  /** A user's {@link Deserializer}, which gives JSON as text or bytes, or else maps and lists. */
  public static ValueDecoder ofClass(String name, Properties properties, String topic) {
    Deserializer<?> deserializer;
    try {
      deserializer = Utils.newInstance(name, Deserializer.class);
    } catch (ClassNotFoundException | ClassCastException e) {
      throw new Failure(
          "--decoder: there is no Deserializer %s. Give its jar with --plugin".formatted(name), e);
    }
    deserializer.configure(Utils.propsToMap(properties), false);
    return bytes -> {
      try {
        synchronized (deserializer) {
          return switch (deserializer.deserialize(topic, bytes)) {
            case null -> throw new FormatException("it gave nothing");
            case byte[] json -> json.clone();
            case String json -> json.getBytes(UTF_8);
            case Object fields -> BoundedJson.of(out -> write(fields, out));
          };
        }
      } catch (RetriableException e) {
        throw e;
      } catch (Exception | Error e) {
        // Other languages throw checked exceptions, and a record can overflow a decoder's stack.
        throw new FormatException("the decoder failed: " + e, e);
      }
    };
  }
}
