package io.tidemark.node.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.api.write.LineMessage;
import io.tidemark.core.HeapShare;
import io.tidemark.core.TableName;
import io.tidemark.net.Address;
import io.tidemark.net.MemoryBudget;
import io.tidemark.net.Sockets;
import io.tidemark.net.http.HttpConnection;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.net.tls.Peer;
import io.tidemark.net.tls.Permission;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's HTTP port. It answers 503 until {@link #start}, so that a route that is not there yet is
 * never taken for a refusal. A path's segment may be a parameter, as in {@code /v1/cuts/{name}}.
 *
 * <p>Its own routes are those of the default table. {@link #table} and {@link #wholeNode} give
 * views of the same port with routes of their own.
 */
public final class HttpServer implements AutoCloseable {
  private final Routes routes = new Routes();
  private final @Nullable Credentials credentials;
  private final HttpLimits limits;
  private final MemoryBudget memory;

  /** For what callers have sent ahead of its turn. */
  private final MemoryBudget unread = new MemoryBudget(HeapShare.bufferBytes());

  private final BrowserGuard guard;
  private final EventLoopGroup loops;
  private final Address address;
  private volatile boolean started;
  private volatile Consumer<Request> precondition = _ -> {};
  private volatile Consumer<Request> adminPrecondition = _ -> {};
  private volatile UnaryOperator<Response> decoration = UnaryOperator.identity();
  private volatile Consumer<TableName> onUnknownTable = _ -> {};
  private volatile @Nullable Consumer<Peer> onClient;
  private final Map<TableName, HttpServer> tables = new ConcurrentHashMap<>();
  private final List<OpenLines> openLines = new CopyOnWriteArrayList<>();
  private final HttpServer port;
  private final HttpServer wholeNode;

  /** Plain HTTP on a free loopback port. */
  public HttpServer() throws IOException {
    this(Address.ANY_LOOPBACK_PORT, null, 1, HttpLimits.defaults());
  }

  /** With credentials the port speaks only TLS, and callers are held to their roles. */
  public HttpServer(
      Address listen, @Nullable Credentials credentials, int threads, HttpLimits limits)
      throws IOException {
    this.credentials = credentials;
    this.limits = limits;
    this.memory = new MemoryBudget(limits.memoryBytes()).part(() -> !tables.isEmpty());
    this.guard =
        new BrowserGuard(credentials == null && listen.isLoopback() ? listen.host() : null);
    this.port = this;
    this.loops = Sockets.loops("http", threads);
    try {
      Channel listener = Sockets.listen(listen, loops, limits.connections(), this::accepted);
      this.address = listen.withPort(Sockets.port(listener));
    } catch (IOException e) {
      Sockets.stop(loops);
      throw e;
    }
    this.wholeNode = new HttpServer(this);
  }

  private HttpServer(HttpServer port) {
    this.port = port;
    credentials = port.credentials;
    limits = port.limits;
    memory = port.memory.part(() -> true);
    guard = port.guard;
    loops = port.loops;
    address = port.address;
    wholeNode = this;
  }

  /** The routes that {@code ?table=NAME} reaches. Closing a named table's view removes them. */
  public HttpServer table(TableName name) {
    return name.isDefault() ? port : port.tables.computeIfAbsent(name, _ -> new HttpServer(port));
  }

  /** A view that nothing reaches until {@link #serveAs}, so no caller finds half of its routes. */
  public HttpServer newView() {
    return new HttpServer(port);
  }

  /** Makes this view that of a table. For the default one, it hides the port's own routes. */
  public void serveAs(TableName name) {
    port.tables.put(name, this);
  }

  /** The routes that answer whichever table a request names. They check its grant themselves. */
  public HttpServer wholeNode() {
    return port.wholeNode;
  }

  /** Runs for a table that has no view. It may throw its own refusal, or wait for the view. */
  public void onUnknownTable(Consumer<TableName> handler) {
    port.onUnknownTable = handler;
  }

  /** Hears the name and the certificate of each client that is at work. Nodes report their own. */
  public void onClient(Consumer<Peer> listener) {
    port.onClient = listener;
  }

  private HttpServer existing(TableName name) {
    if (name.isDefault()) {
      return tables.getOrDefault(name, this);
    } else if (!tables.containsKey(name)) {
      onUnknownTable.accept(name);
    }
    return Optional.ofNullable(tables.get(name)).orElseThrow(() -> ApiException.noSuchTable(name));
  }

  public void get(String path, Permission permission, Handler handler) {
    routes.add("GET", path, permission, handler);
  }

  public void post(String path, Permission permission, Handler handler) {
    routes.add("POST", path, permission, handler);
  }

  public void delete(String path, Permission permission, Handler handler) {
    routes.add("DELETE", path, permission, handler);
  }

  /** Serves lines, under this port's limits and memory. */
  public OpenLines lines(Permission permission, LineService service) {
    var lines = new OpenLines(service, limits, memory);
    get(LineMessage.PATH, permission, lines::accept);
    openLines.add(lines);
    return lines;
  }

  /** Runs before every handler, and may refuse the request. */
  public void require(Consumer<Request> check) {
    precondition = check;
  }

  /** The same for one route of this view. */
  public void require(String method, String path, Consumer<Request> check) {
    routes.guard(method, path, check);
  }

  /** The same for every request that takes the role admin, whatever its table. */
  public void requireOfAdmins(Consumer<Request> check) {
    port.adminPrecondition = check;
  }

  /** Passes over every handler's answer, except on the routes that are open to anyone. */
  public void decorate(UnaryOperator<Response> how) {
    decoration = how;
  }

  /** The routes of all views of this port, such as {@code GET /v1/cuts}. */
  public Set<String> routes() {
    return Stream.concat(Stream.of(port, port.wholeNode), port.tables.values().stream())
        .flatMap(view -> view.routes.names())
        .collect(Collectors.toSet());
  }

  public void start() {
    started = true;
  }

  /** The bound address, with its real port. */
  public Address address() {
    return address;
  }

  public String url() {
    return (credentials == null ? "http://" : "https://") + address;
  }

  private void accepted(Channel channel) {
    // A probe has no certificate, so the handshake lets it in and the route decides.
    SslHandler tls =
        credentials == null ? null : credentials.accepting(channel.alloc(), ClientAuth.OPTIONAL);
    if (tls != null) {
      channel.pipeline().addLast(tls);
    }
    var connection = new HttpConnection(channel, unread);
    var sizes =
        new HttpDecoderConfig().setMaxInitialLineLength(16 << 10).setMaxHeaderSize(16 << 10);
    // Netty would close at 128 pipelined requests. The connection bounds them by not reading on.
    var codec = new HttpServerCodec(sizes.setMaxChunkSize(64 << 10), Integer.MAX_VALUE);
    channel.pipeline().addLast(codec, connection);
    Thread.startVirtualThread(new Conversation(connection, limits, memory, new Gate(tls)));
  }

  /** Checks and dispatches the requests of one connection. */
  private final class Gate implements Handler {
    private final @Nullable SslHandler tls;
    private @Nullable Peer peer;
    private @Nullable CertificateUse use;

    Gate(@Nullable SslHandler tls) {
      this.tls = tls;
    }

    @Override
    public Response handle(Request request) throws Exception {
      guard.check(request);
      if (!started) {
        throw ApiException.unavailable("this node is starting: try again shortly");
      }
      boolean ofNode = wholeNode.routes.hasPathOf(request);
      TableName table;
      try {
        table = request.table();
      } catch (IllegalArgumentException malformedQuery) {
        // An unknown path is named first.
        (ofNode ? wholeNode : port).routes.find(request);
        throw malformedQuery;
      }
      if (!ofNode && !table.isDefault()) {
        // Whoever has no grant for a table does not learn whether it exists.
        admit(request, Permission.OBSERVE, table);
      }
      HttpServer view = ofNode ? wholeNode : existing(table);
      Routes.Route route = view.routes.find(request);
      request.chargeTo(view.memory);
      admit(request, route.permission(), ofNode ? null : table);
      (table.isDefault() ? port : view).precondition.accept(request);
      if (route.permission() == Permission.ADMIN) {
        port.adminPrecondition.accept(request);
      }
      view.routes.guardOf(route).accept(request);
      Response response = route.handler().handle(request);
      // A read may have waited long for its rows. What has had an effect must still say so.
      if (route.permission() == Permission.READ && response.stream() == null) {
        request.requireAdmitted();
      }
      if (use != null && use.shouldReconnect()) {
        response = response.withHeader("Connection", "close");
      }
      return route.permission() == Permission.OPEN ? response : decoration.apply(response);
    }

    private void admit(Request request, Permission permission, @Nullable TableName table) {
      if (credentials == null || tls == null) {
        return;
      }
      if (peer == null) {
        peer = new Peer(credentials, tls.engine().getSession());
      }
      Peer caller = peer;
      Predicate<Permission> everywhere = wanted -> caller.holdsEverywhere(wanted.holders());
      request.rights(
          new Rights(
              table == null ? everywhere : wanted -> caller.mayUse(table, wanted.holders()),
              everywhere));
      if (permission == Permission.OPEN) {
        request.grantedTables(each -> caller.mayUse(each, Permission.OBSERVE.holders()));
        request.seesAllTables(caller.holdsEverywhere(Permission.OBSERVE.holders()));
        return;
      }
      if (caller.lapsed()) {
        throw Request.lapsed();
      }
      Set<Grant> roles = permission.holders();
      authorize(caller.grants(), roles);
      if (table != null && !caller.mayUse(table, roles)) {
        throw ApiException.notGranted(table);
      }
      if (table == null && permission == Permission.ADMIN) {
        request.rights().requireUnrestrictedAdmin("this");
      }
      request.grantedTables(each -> caller.mayUse(each, roles));
      request.caller(caller.ownName());
      Consumer<Peer> listener = onClient;
      boolean asNode = permission == Permission.OBSERVE && caller.holdsAny(Grant.NODES);
      if (use == null && listener != null && !asNode) {
        use = new CertificateUse(caller, listener);
      }
      noteUse();
      // A line has no answer that could ask for a new connection, and its writer loses nothing.
      boolean line = request.rawPath().equals(LineMessage.PATH);
      request.admittedWhile(() -> {
        noteUse();
        return caller.holdsAny(roles) && !(line && use != null && use.shouldReconnect());
      });
    }

    private void noteUse() {
      if (use != null) {
        use.note();
      }
    }
  }

  private static void authorize(Set<Grant> held, Set<Grant> needed) {
    if (held.isEmpty()) {
      throw new ApiException(401, "no_credentials", "this needs a valid client certificate");
    }
    if (Collections.disjoint(held, needed)) {
      throw new ApiException(
          403,
          "forbidden",
          "these credentials have the role %s, and this needs %s"
              .formatted(Grant.words(held, "and"), Grant.words(needed, "or")));
    }
  }

  @Override
  public void close() {
    if (equals(port)) {
      Sockets.stop(loops);
    } else {
      port.tables.values().remove(this);
      openLines.forEach(OpenLines::hangUp);
    }
  }
}
