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
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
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
  private final Map<URI, SequencedSet<InetSocketAddress>> addresses = new HashMap<>();
  private final @Nullable Credentials credentials;
  private final Set<Grant> serverRoles;
  private long moves;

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
    try {
      release(server, connect(server, Duration.ofSeconds(3), brisk()));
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
    List<InetSocketAddress> remotes = addressesOf(server);
    for (InetSocketAddress remote : remotes.subList(0, remotes.size() - 1)) {
      try {
        return connect(remote, patience, brisk());
      } catch (ConnectException _) {
        passOver(server, remote);
      }
    }
    try {
      return connect(remotes.getLast(), patience, connector);
    } catch (ConnectException e) {
      // Another one is waited for next time, in case all are slow.
      passOver(server, remotes.getLast());
      passOver(server, remotes.getFirst());
      throw e;
    }
  }

  /** Looks the name up. The address in use stays first, however the answer is ordered. */
  private List<InetSocketAddress> addressesOf(URI server) throws IOException {
    List<InetSocketAddress> found = Address.parse(server.getRawAuthority()).resolveAll();
    synchronized (this) {
      var known = addresses.computeIfAbsent(server, _ -> new LinkedHashSet<>());
      moves += known.retainAll(found) ? 1 : 0;
      known.addAll(found);
      return List.copyOf(known);
    }
  }

  private synchronized void passOver(URI server, InetSocketAddress remote) {
    var known = addresses.get(server);
    if (known != null && known.size() > 1) {
      known.addLast(remote);
      moves++;
    }
  }

  /** How many addresses the server's name had when it was last looked up; at least one. */
  public synchronized int addressCount(URI server) {
    var known = addresses.get(server);
    return known == null ? 1 : known.size();
  }

  /** Makes later calls go to the next address of the server's name, if it has several. */
  public synchronized void moveOn(URI server) {
    var known = addresses.get(server);
    if (known != null) {
      passOver(server, known.getFirst());
    }
  }

  /** Rises whenever a name comes to stand for another machine. */
  public synchronized long moves() {
    return moves;
  }

  /** This clock starts with the first packet, so a JVM that is still loading TLS does not count. */
  private Bootstrap brisk() {
    return Sockets.connector(loops, this::prepare)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, BRISK_MILLIS);
  }

  private HttpConnection connect(InetSocketAddress remote, Duration patience, Bootstrap connector)
      throws ConnectException {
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
          && isInUse(server, next.connection())
          && (watch == null || !watch.lapsed())) {
        return next.connection();
      }
      next.connection().close();
    }
    return null;
  }

  private boolean isInUse(URI server, HttpConnection connection) {
    var known = addresses.get(server);
    return known == null
        || known.size() < 2
        || known.getFirst().equals(connection.channel().remoteAddress());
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
