package io.tidemark.publish.remote;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.core.Catalog;
import io.tidemark.core.Failures;
import io.tidemark.core.Groups;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.build.Question;
import io.tidemark.publish.build.Task;
import io.tidemark.publish.content.TagTally;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** What an origin and a table server say of a build, as lines of JSON. */
final class BuildWire {
  /** Goes up whenever a message, a task or a result changes. */
  static final int FORMAT = 2;

  /** From the origin. Each is answered by {@link Event}s. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Message {
    String share();
  }

  record Hire(String share, int format, Groups groups) implements Message {}

  /** {@code sifted} if the task needs only the log of the upload's keys. */
  record Run(String share, Facts facts, boolean sifted, Task<?> task) implements Message {}

  /** Keeps the share alive, and waits a moment for its {@link News}. */
  record Watch(String share, Set<ChunkId> lost) implements Message {}

  /** A value, unless there is a {@code failure}. */
  record Answer(String share, Question question, long value, @Nullable Failure failure)
      implements Message {}

  record Dismiss(String share) implements Message {}

  record News(List<Question> questions, long uploadedBytes) {}

  /** {@code code} is that of a refusal. */
  record Failure(@Nullable String code, String message) {
    static Failure of(Throwable thrown) {
      Throwable cause = Failures.cause(thrown);
      return cause instanceof NotAllowedException refusal
          ? new Failure(refusal.code(), String.valueOf(refusal.getMessage()))
          : new Failure(null, Failures.describe(cause));
    }

    /** To be thrown at the other end, from {@code where}. */
    RuntimeException at(String where) {
      String said = where + ": " + message;
      return code != null
          ? new NotAllowedException(code, message)
          : new UncheckedIOException(said, new IOException(said));
    }
  }

  /** A result, progress, or last the end, which may be a failure. */
  record Event<R>(
      @Nullable R result,
      Job.@Nullable Progress progress,
      boolean last,
      @Nullable Failure failure) {}

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .changeDefaultVisibility(
              rules -> rules.withIsGetterVisibility(JsonAutoDetect.Visibility.NONE))
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .addModule(
              asBytes(
                  EncodedRow.class,
                  row -> Arrays.copyOfRange(row.array(), row.offset(), row.offset() + row.length()),
                  bytes -> EncodedRow.of(bytes, 0, bytes.length)))
          .addModule(
              asBytes(
                  TagTally.class,
                  tally -> FieldWriter.toBytes(tally::write),
                  bytes -> TagTally.read(FieldReader.of(bytes))))
          .addModule(asBytes(Manifest.class, Manifest::toBytes, Manifest::fromBytes))
          .addModule(asBytes(Catalog.class, Catalog::toBytes, Catalog::fromBytes))
          .addModule(asBytes(Control.class, Control::forTableServers, Control::fromOrigin))
          .build();

  private BuildWire() {}

  private static <T> SimpleModule asBytes(
      Class<T> type, Function<T, byte[]> write, Function<byte[], T> read) {
    return new SimpleModule(type.getName())
        .addSerializer(
            type,
            new ValueSerializer<T>() {
              @Override
              public void serialize(T value, JsonGenerator out, SerializationContext context) {
                out.writeBinary(write.apply(value));
              }
            })
        .addDeserializer(
            type,
            new ValueDeserializer<T>() {
              @Override
              public T deserialize(JsonParser in, DeserializationContext context) {
                return read.apply(in.getBinaryValue());
              }
            });
  }

  static byte[] write(Message message) {
    return JSON.writeValueAsBytes(message);
  }

  static Message read(byte[] message) {
    return JSON.readValue(message, Message.class);
  }

  static byte[] write(Event<?> event) {
    return new Encoder().raw(JSON.writeValueAsBytes(event)).u8('\n').toBytes();
  }

  /** Reads an event that answers this message. */
  static <R> Event<R> read(String line, Message asked) {
    var types = JSON.getTypeFactory();
    JavaType result =
        asked instanceof Run run
            ? types.findTypeParameters(types.constructType(run.task().getClass()), Task.class)[0]
            : types.constructType(News.class);
    return JSON.readValue(line, types.constructParametricType(Event.class, result));
  }
}
