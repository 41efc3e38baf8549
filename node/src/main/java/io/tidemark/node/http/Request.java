package io.tidemark.node.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tidemark.core.Failures;
import io.tidemark.core.TableName;
import io.tidemark.net.MemoryBudget;
import io.tidemark.net.http.HttpConnection;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A request whose body has not been read yet. */
public final class Request {
  private final HttpRequest head;
  private final QueryStringDecoder target;
  private final QueryStringDecoder query;
  private final RequestBody body;
  private final BooleanSupplier connected;
  private Map<String, String> pathParameters = Map.of();
  private BooleanSupplier admitted = () -> true;
  private Predicate<TableName> granted = _ -> true;
  private boolean seesAllTables = true;
  private String caller = "";
  private Rights rights = Rights.ALL;

  Request(HttpRequest head, RequestBody body, BooleanSupplier connected) {
    this.head = head;
    this.target = new QueryStringDecoder(head.uri());
    this.query = queryOf(head.uri());
    this.body = body;
    this.connected = connected;
  }

  /** Netty gives a character for each byte, and curl sends a query's UTF-8 unescaped. */
  static QueryStringDecoder queryOf(String uri) {
    return QueryStringDecoder.builder()
        .semicolonIsNormalChar(true)
        .build(new String(uri.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8));
  }

  public String method() {
    return head.method().name();
  }

  /** The path and the query, as they were sent. */
  public String uri() {
    return query.uri();
  }

  /** Whether the caller speaks HTTP/1.0, in which a stream that is cut off looks finished. */
  public boolean isHttp10() {
    return head.protocolVersion().equals(HttpVersion.HTTP_1_0);
  }

  HttpRequest head() {
    return head;
  }

  HttpConnection connection() {
    return body.connection();
  }

  String rawPath() {
    return TableName.unqualified(target.rawPath());
  }

  void pathParameters(Map<String, String> values) {
    pathParameters = values;
  }

  void caller(String name) {
    caller = name;
  }

  /** The name in the caller's own certificate; empty if that is shared, or there is none. */
  public String caller() {
    return caller;
  }

  void rights(Rights held) {
    rights = held;
  }

  public Rights rights() {
    return rights;
  }

  void seesAllTables(boolean sees) {
    seesAllTables = sees;
  }

  /** On a route that is open to anyone: whether the caller may learn of every table. */
  public boolean seesAllTables() {
    return seesAllTables;
  }

  void admittedWhile(BooleanSupplier test) {
    admitted = test;
    body.admitEachPiece(this::requireAdmitted);
  }

  /** A request can last for hours, so this is asked again for all that comes in or goes out. */
  void requireAdmitted() {
    if (!admitted.getAsBoolean()) {
      throw lapsed();
    }
  }

  /** No refusal: the caller may well hold a renewed certificate by now. */
  static ApiException lapsed() {
    return ApiException.unavailable("this connection's certificate has lapsed: connect again")
        .header("Connection", "close");
  }

  /** Whether the caller's certificate still has the role that its route needs. */
  BooleanSupplier admitted() {
    return admitted;
  }

  void chargeTo(MemoryBudget part) {
    body.memory().moveTo(part);
  }

  void grantedTables(Predicate<TableName> test) {
    granted = test;
  }

  /** Whether the caller may do with this table what its route does. */
  public boolean mayUse(TableName table) {
    return granted.test(table);
  }

  /** The table that the query names, or else the default one. */
  public TableName table() {
    return tableIn(target);
  }

  static TableName tableIn(QueryStringDecoder target) {
    List<String> names = target.parameters().getOrDefault("table", List.of());
    if (names.size() > 1) {
      throw new ApiException(400, "bad_table", "a request can name only one table");
    }
    return names.isEmpty() ? TableName.DEFAULT : tableNamed(names.getFirst());
  }

  /** Throws a 400 for a bad name. */
  public static TableName tableNamed(String name) {
    try {
      return new TableName(name);
    } catch (IllegalArgumentException e) {
      throw new ApiException(400, "bad_table", Failures.describe(e));
    }
  }

  /** The segment that matched {@code {name}} in the route's path. */
  public String pathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  public @Nullable String header(String name) {
    return head.headers().get(name);
  }

  public @Nullable String query(String name) {
    List<String> values = query.parameters().get(name);
    return values == null ? null : values.getLast();
  }

  public String requiredQuery(String name) {
    String value = query(name);
    if (value == null) {
      throw ApiException.badRequest("the query parameter '" + name + "' is required");
    }
    return value;
  }

  /** False if it is missing. */
  public boolean queryFlag(String name) {
    return switch (query(name)) {
      case "", "true", "1" -> true;
      case "false", "0" -> false;
      case null -> false;
      default ->
          throw ApiException.badRequest("the query parameter '" + name + "' must be true or false");
    };
  }

  /** A required whole number that is not negative. */
  public long queryLong(String name) {
    String value = requiredQuery(name);
    if (!value.matches("\\d{1,18}")) {
      throw ApiException.badRequest("the query parameter '" + name + "' must be a whole number");
    }
    return Long.parseLong(value);
  }

  public long queryLong(String name, long otherwise) {
    return query(name) == null ? otherwise : queryLong(name);
  }

  /** The body as it arrives. Past the limit, reading throws a 413. */
  public InputStream stream(long limitBytes) {
    return body.limitedTo(limitBytes);
  }

  /** The whole body, counted against the server's memory for bodies until the answer is sent. */
  public byte[] bytes(int limitBytes) throws IOException {
    return bytes(limitBytes, _ -> {});
  }

  /** The same with a check of the size, as far as it is known, before each piece. It may throw. */
  public byte[] bytes(int limitBytes, LongConsumer check) throws IOException {
    return body.limitedTo(limitBytes).readWhole(check);
  }

  /**
   * Counts memory that the handler keeps against the server's, until the answer is sent. Throws a
   * 429 if there is no room, so it must come before anything is changed. A negative count gives
   * memory back.
   */
  public void hold(long bytes) {
    body.memory().hold(bytes);
  }

  /** The same for the answer as it is built: this is its whole size so far. */
  void holdAnswer(long bytes) {
    body.memory().holdAnswer(bytes);
  }

  /** Takes a streamed answer's memory now, or throws a 429: for one that is costly to begin. */
  public void holdStream() {
    holdAnswer(Responder.STREAM_BYTES);
  }

  /** False once the caller has hung up, so that a long wait can be given up. */
  public boolean isConnected() {
    return connected.getAsBoolean();
  }
}
