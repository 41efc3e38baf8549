package io.tidemark.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.TableName;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One request. It may be sent more than once, so it must be safe to repeat.
 *
 * @param target the path and the query
 * @param patience how long an attempt may go without progress before the next origin is tried
 * @param retryFor how long to keep going round the origins; each is tried once in any case
 */
public record Call(
    String method,
    String target,
    String contentType,
    byte[] bytes,
    Duration patience,
    Duration retryFor,
    Map<String, String> headers) {
  public static final String JSON = "application/json";
  public static final String BINARY = "application/octet-stream";

  public static Call of(String method, String path) {
    return new Call(
        method, path, JSON, new byte[0], Duration.ofSeconds(5), Duration.ofSeconds(10), Map.of());
  }

  public static Call get(String path) {
    return of("GET", path);
  }

  public static Call post(String path) {
    return of("POST", path);
  }

  /** Adds a query parameter, unless its value is null. */
  public Call query(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String pair = name + "=" + URLEncoder.encode(value.toString(), UTF_8);
    String longer = target + (target.contains("?") ? "&" : "?") + pair;
    return new Call(method, longer, contentType, bytes, patience, retryFor, headers);
  }

  Call at(TableName table) {
    return new Call(method, table.qualify(target), contentType, bytes, patience, retryFor, headers);
  }

  public Call json(byte[] body) {
    return body(JSON, body);
  }

  public Call body(String type, byte[] body) {
    return new Call(method, target, type, body, patience, retryFor, headers);
  }

  public Call headers(Map<String, String> extra) {
    var all = new HashMap<>(headers);
    all.putAll(extra);
    return new Call(method, target, contentType, bytes, patience, retryFor, all);
  }

  public Call patience(Duration limit) {
    return new Call(method, target, contentType, bytes, limit, retryFor, headers);
  }

  public Call retryFor(Duration limit) {
    return new Call(method, target, contentType, bytes, patience, limit, headers);
  }
}
