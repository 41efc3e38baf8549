package io.tidemark.kafka.records;

import io.tidemark.core.Limits;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.JsonStreams;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;

/**
 * JSON of at most a write's size, since a few bytes of input can stand for any number of values.
 */
final class BoundedJson extends ByteArrayOutputStream {
  interface Writing {
    void writeTo(JsonGenerator out) throws IOException;
  }

  private BoundedJson() {}

  static byte[] of(Writing writing) {
    var bytes = new BoundedJson();
    try (JsonGenerator out = JsonStreams.generator(bytes)) {
      writing.writeTo(out);
    } catch (EOFException e) {
      throw new FormatException("the record ends before its schema does", e);
    } catch (IOException e) {
      throw new FormatException("the record does not fit its schema: " + e.getMessage(), e);
    } catch (JacksonException e) {
      throw new FormatException(JsonStreams.explain(e), e);
    }
    return bytes.toByteArray();
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    Limits.check("a record as JSON", (long) count + length, Limits.WRITE_BYTES);
    super.write(bytes, offset, length);
  }
}
