package io.tidemark.node.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.tidemark.core.Failures;
import io.tidemark.core.TableName;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.formats.Json;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import tools.jackson.core.JacksonException;

/** An error for the caller: {@code {"error": code, "message": ...}} and any further fields. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String code;
  private final transient Map<String, Object> fields = new LinkedHashMap<>();
  private final transient Map<String, String> headers = new LinkedHashMap<>();

  /** The message says what happened and what to do. */
  public ApiException(int status, String code, String message) {
    super(message);
    this.status = status;
    this.code = code;
  }

  /** What a caller is told of a request that failed so. */
  public static ApiException of(Throwable failure) {
    if (failure instanceof JacksonException e) {
      return badRequest("bad JSON: " + e.getOriginalMessage());
    } else if (failure instanceof IllegalArgumentException
        || failure instanceof MalformedException) {
      return badRequest(String.valueOf(failure.getMessage()));
    }
    // A future's failure may come after work was done, so it is never the caller's fault.
    return switch (Failures.cause(failure)) {
      case ApiException error -> error;
      case TimeoutException _ -> unavailable("this took too long, and its outcome is unknown");
      default -> new ApiException(500, "internal", "the node failed: its log says why");
    };
  }

  public static ApiException badRequest(String message) {
    return new ApiException(400, "bad_request", message);
  }

  /** Asks the caller to send the same again in a second. */
  public static ApiException busy(String message) {
    return new ApiException(429, "busy", message).header("Retry-After", "1");
  }

  /** Tells the caller to try another node, or this one later. */
  public static ApiException unavailable(String message) {
    return new ApiException(503, "unavailable", message);
  }

  public static ApiException noSuchTable(TableName table) {
    return new ApiException(
        404,
        "no_such_table",
        "this cluster has no table %s: `tidemark table list` shows those that it has"
            .formatted(table));
  }

  public static ApiException notGranted(TableName table) {
    return new ApiException(
        403, "forbidden", "these credentials do not allow this for the table " + table);
  }

  /** Adds a field to the error's JSON. */
  public ApiException with(String name, Object value) {
    fields.put(name, value);
    return this;
  }

  public ApiException header(String name, String value) {
    headers.put(name, value);
    return this;
  }

  public int status() {
    return status;
  }

  public String code() {
    return code;
  }

  Response toResponse() {
    return toResponse(TableName.DEFAULT);
  }

  /** For a request that names a table, or a bad one. */
  Response toResponse(String uri) {
    try {
      return toResponse(Request.tableIn(new QueryStringDecoder(uri)));
    } catch (ApiException | IllegalArgumentException _) {
      return toResponse();
    }
  }

  private Response toResponse(TableName table) {
    var all = new LinkedHashMap<String, Object>();
    all.put("error", code);
    all.put("message", table.inAdvice(String.valueOf(getMessage())));
    all.putAll(fields);
    return new Response(status, Response.JSON, headers, Json.bytes(all), null);
  }
}
