package io.tidemark.client;

import java.io.ByteArrayOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * A node answered with an error. From a {@link Writer} it means that nothing of the write was
 * saved, by any attempt. Elsewhere, below status 500, this attempt changed nothing.
 */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String code;
  private final byte[] body;

  private RefusedException(int status, String code, String message, byte[] body) {
    super(message);
    this.status = status;
    this.code = code;
    this.body = body;
  }

  /** Reads an error as nodes send it. Any other body leaves only the status to go by. */
  public static RefusedException of(int status, byte[] body) {
    String code = field(body, "error", "http_" + status);
    String message = field(body, "message", "the server answered with status " + status);
    return new RefusedException(status, code, message, body.clone());
  }

  /** The refusal that a node would send for one change of a write, counted from 0. */
  public static RefusedException ofChange(int status, String code, String message, int change) {
    var body = new ByteArrayOutputStream();
    try (var out = new JsonFactory().createGenerator(ObjectWriteContext.empty(), body)) {
      out.writeStartObject().writeStringProperty("error", code);
      out.writeStringProperty("message", message).writeNumberProperty("change", change);
      out.writeEndObject();
    }
    return new RefusedException(status, code, message, body.toByteArray());
  }

  private static String field(byte[] body, String name, String otherwise) {
    try (var in = new JsonFactory().createParser(ObjectReadContext.empty(), body)) {
      boolean object = in.nextToken() == JsonToken.START_OBJECT;
      while (object && in.nextToken() == JsonToken.PROPERTY_NAME) {
        if (in.nextToken().isScalarValue() && in.currentName().equals(name)) {
          return in.getString();
        }
        in.skipChildren();
      }
      return otherwise;
    } catch (JacksonException e) {
      return otherwise;
    }
  }

  /** The HTTP status. */
  public int status() {
    return status;
  }

  /** The short code, for programs. */
  public String code() {
    return code;
  }

  /** A further field of the error, as text. */
  public String field(String name, String otherwise) {
    return field(body, name, otherwise);
  }

  /** The error's JSON, which may have further fields. */
  public byte[] body() {
    return body.clone();
  }
}
