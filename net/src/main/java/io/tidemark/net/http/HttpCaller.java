package io.tidemark.net.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.util.AttributeKey;
import io.tidemark.net.Address;
import io.tidemark.net.SocketFailures;
import io.tidemark.net.Sockets;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens connections to HTTP servers and keeps idle ones for a while. Safe on any thread. */
public final class HttpCaller implements AutoCloseable {
  /** Well inside the time for which a server keeps one. */
  private static final long IDLE_NANOS = 20_000_000_000L;

  private static final int IDLE_PER_SERVER = 64;

  private static final int BRISK_MILLIS = 250;
  private static final AttributeKey<HttpConnection> CONNECTION =
      AttributeKey.valueOf(HttpCaller.class, "connection");

  private record Idle(HttpConnection connection, long sinceNanos) {}

  private final EventLoopGroup loops = Sockets.loops("caller", 1);
  private final Map<URI, ArrayDeque<Idle>> idle = new HashMap<>();
  private final @Nullable Credentials credentials;
  private final Set<Grant> serverRoles;

  /** With credentials, only servers that prove one of these roles are spoken to. */
  public HttpCaller(@Nullable Credentials credentials, Set<Grant> serverRoles) {
    this.credentials = credentials;
    this.serverRoles = serverRoles;
  }

  /** Throws {@link IllegalArgumentException} unless this is the URL of a node that we can call. */
  public static URI serverUrl(String text, boolean hasCredentials) {
    String scheme = hasCredentials ? "https" : "http";
    URI url = URI.create(text.contains("://") ? text : scheme + "://" + text);
    if (url.getRawAuthority() == null || !url.getScheme().matches("https?")) {
      throw new IllegalArgumentException("'" + text + "' is not a URL like http://10.0.0.5:7402");
    }
    if (!url.getScheme().equals(scheme)) {
      throw new IllegalArgumentException(
          text
              + (hasCredentials
                  ? " must be https, as credentials are given"
                  : " needs --credentials"));
    }
    // URI knows no host or port if the name has an underscore, as a container's often does.
    String server = url.getRawAuthority().replaceAll("^.*@|:$", "");
    String port = server.matches(".*:\\d+") ? "" : hasCredentials ? ":443" : ":80";
    return URI.create(scheme + "://" + Address.parse(server + port));
  }

  /** An idle connection to the server, or a new one. */
  public HttpConnection connect(URI server, Duration patience) throws IOException {
    return connect(server, patience, Sockets.connector(loops, this::prepare));
  }

  /** Whether the server takes a connection briskly. The next {@link #connect} uses it. */
  public boolean acceptsAtOnce(URI server) {
    // This clock starts with the first packet, so a JVM that is still loading TLS does not count.
    var brisk =
        Sockets.connector(loops, this::prepare)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, BRISK_MILLIS);
    try {
      release(server, connect(server, Duration.ofSeconds(3), brisk));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private HttpConnection connect(URI server, Duration patience, Bootstrap connector)
      throws IOException {
    HttpConnection reused = takeIdle(server);
    if (reused != null) {
      return reused;
    }
    var remote = Address.parse(server.getRawAuthority()).resolve();
    var connecting = connector.connect(remote);
    Channel channel = connecting.channel();
    if (!connecting.awaitUninterruptibly(TimeUnit.MILLISECONDS.convert(patience))) {
      channel.close();
      throw new ConnectException("no connection in " + patience.toMillis() + " ms");
    }
    if (!connecting.isSuccess()) {
      throw new ConnectException(SocketFailures.describe(connecting.cause()));
    }
    return channel.attr(CONNECTION).get();
  }

  private void prepare(Channel channel) {
    if (credentials != null) {
      var tls = credentials.connecting(channel.alloc(), serverRoles, channel.eventLoop());
      channel.pipeline().addLast(tls, new ServerWatch(credentials, tls));
    }
    var connection = new HttpConnection(channel);
    channel.attr(CONNECTION).set(connection);
    var limits = new HttpDecoderConfig().setMaxChunkSize(64 << 10);
    channel.pipeline().addLast(new HttpClientCodec(limits, false, false), connection);
  }

  /** Takes back a connection whose last response was read to its end. */
  public synchronized void release(URI server, HttpConnection connection) {
    var waiting = idle.computeIfAbsent(server, _ -> new ArrayDeque<>());
    waiting.addLast(new Idle(connection, System.nanoTime()));
    if (waiting.size() > IDLE_PER_SERVER) {
      waiting.removeFirst().connection().close();
    }
  }

  private synchronized @Nullable HttpConnection takeIdle(URI server) {
    var waiting = idle.get(server);
    while (waiting != null && !waiting.isEmpty()) {
      // In turn, so that those needed only in a slow moment are still open when it comes.
      Idle next = waiting.removeFirst();
      ServerWatch watch = next.connection().channel().pipeline().get(ServerWatch.class);
      if (System.nanoTime() - next.sinceNanos() < IDLE_NANOS
          && !next.connection().hasInput()
          && (watch == null || !watch.lapsed())) {
        return next.connection();
      }
      next.connection().close();
    }
    return null;
  }

  /** The one loop of all its connections. */
  public EventLoop loop() {
    return loops.next();
  }

  public boolean isClosed() {
    return loops.isShuttingDown();
  }

  @Override
  public void close() {
    Sockets.stop(loops);
  }
}
