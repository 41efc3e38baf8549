package io.tidemark.client.http;

import io.netty.channel.EventLoop;
import io.tidemark.api.write.OriginUrls;
import io.tidemark.api.write.Submission;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.core.TableName;
import io.tidemark.net.SocketFailures;
import io.tidemark.net.http.HttpCaller;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Calls whichever origin answers, starting with the last that did. No answer, 408, 421, 429 and 5xx
 * move on to the next. Any other error is a {@link RefusedException}, and running out of time, or
 * of origins with which certificates are trusted, is an {@link UnavailableException}. Calls block,
 * and any number of threads may make them. Once the origins have changed, each answer names the
 * present ones, which are then tried too.
 */
public final class Origins implements AutoCloseable {

  private static final int ERROR_BYTES = 1 << 20;
  private static final long FIRST_PAUSE_MILLIS = 20;
  private static final long LONGEST_PAUSE_MILLIS = 200;

  private final List<URI> urls;
  private final HttpCaller caller;
  private final AtomicLong doubts = new AtomicLong();
  private final @Nullable Credentials credentials;
  private final Set<URI> foreign = ConcurrentHashMap.newKeySet();
  private volatile List<URI> learned = List.of();
  private volatile URI preferred;
  private volatile @Nullable URI writtenAt;
  private volatile Map<String, String> logHeader = Map.of();
  private volatile @Nullable UUID writtenLog;
  private volatile boolean choosesLog;
  private volatile TableName table = TableName.DEFAULT;

  @FunctionalInterface
  private interface Reader<T> {
    T read(Reply reply) throws IOException;
  }

  /** Each entry is a URL, or several with commas between. */
  public Origins(List<String> urls, @Nullable Credentials credentials) {
    this(urls, credentials, Set.of(Grant.ORIGIN));
  }

  /** Calls nodes that hold one of these roles, which need not be origins. */
  public Origins(List<String> urls, @Nullable Credentials credentials, Set<Grant> roles) {
    this(credentials, parse(urls, credentials != null), new HttpCaller(credentials, roles));
  }

  /** Calls on connections that others use too. It is the caller that must be closed. */
  Origins(@Nullable Credentials credentials, List<URI> urls, HttpCaller caller) {
    this.credentials = credentials;
    this.urls = urls;
    this.preferred = urls.getFirst();
    this.caller = caller;
  }

  /** Throws {@link IllegalArgumentException} unless there is a URL and all can be called. */
  public static List<URI> parse(List<String> urls, boolean hasCredentials) {
    List<URI> parsed =
        urls.stream()
            .flatMap(entry -> Arrays.stream(entry.split(",")))
            .filter(url -> !url.isBlank())
            .map(url -> HttpCaller.serverUrl(url.strip(), hasCredentials))
            .distinct()
            .toList();
    if (parsed.isEmpty()) {
      throw new IllegalArgumentException("the URL of an origin is needed");
    }
    return parsed;
  }

  /** In the form in which this client calls them. */
  public List<URI> parse(List<String> named) {
    return parse(named, credentials != null);
  }

  /** A client of the same table for these table servers, which an origin has named. */
  public Origins tableServers(List<String> named) {
    return new Origins(named, credentials, Set.of(Grant.TABLE_SERVER)).table(table);
  }

  /** Aims every call at this table. It is said before the first. */
  public Origins table(TableName name) {
    table = name;
    return this;
  }

  public TableName table() {
    return table;
  }

  /** Has every later call refused by an origin of another log, unless this is null. */
  public Origins onlyLog(@Nullable UUID logId) {
    logHeader = headerFor(logId);
    return this;
  }

  /**
   * Keeps later calls to the log that this client writes to, unless one is given. Calls to a chosen
   * node are left free, as they are how a writer finds a restored log.
   */
  public void writingTo(UUID logId, URI origin) {
    writtenLog = logId;
    writtenAt = origin;
  }

  /** Starts later calls at the origin that takes this client's writes, if it has sent any. */
  public void preferWritten() {
    preferred = Objects.requireNonNullElse(writtenAt, preferred);
  }

  private static Map<String, String> headerFor(@Nullable UUID logId) {
    return logId == null ? Map.of() : Map.of(Submission.LOG_HEADER, logId.toString());
  }

  /**
   * Says whether calls keep to the log that most addresses name at the first, unless one is given.
   */
  public Origins choosingLog(boolean chooses) {
    choosesLog = chooses && urls.size() > 1;
    return this;
  }

  public List<URI> urls() {
    return urls;
  }

  /** Those that were given, and then those that it has learned of. */
  public List<URI> known() {
    return Stream.concat(urls.stream(), learned.stream()).toList();
  }

  /** See {@link HttpCaller#moves}. */
  public long moves() {
    return caller.moves();
  }

  /**
   * From now on also tries these origins, which the cluster has named. Returns those that were not
   * given.
   */
  public List<URI> learn(List<String> named) {
    List<URI> others = parse(named).stream().filter(url -> !urls.contains(url)).toList();
    learned = others;
    return others;
  }

  /** The body of a successful answer. */
  public byte[] call(Call call) {
    return retry(call, null, Origins::whole);
  }

  /** How many attempts have failed in such a way that they may have acted. */
  public long doubts() {
    return doubts.get();
  }

  /** As {@link #call}, but to this node alone, for a conversation that must stay with one. */
  public byte[] callAt(URI server, Call call) {
    return retry(call, server, Origins::whole);
  }

  /** A successful answer whose body is streamed. A failure while reading it is the caller's. */
  public Reply open(Call call) {
    return retry(call, null, reply -> reply);
  }

  /** As {@link #open}, but to this node alone. */
  public Reply openAt(URI server, Call call) {
    return retry(call, server, reply -> reply);
  }

  /**
   * Makes a call that must not act twice. It is made again only while the node is too busy to take
   * it in.
   */
  public static <T> T onceTaken(Duration patience, Supplier<T> call) {
    for (long start = System.nanoTime();
        ;
        LockSupport.parkNanos(LONGEST_PAUSE_MILLIS * 1_000_000)) {
      try {
        return call.get();
      } catch (UnavailableException e) {
        if (!(e.getCause() instanceof RefusedException refusal && refusal.status() == 429)
            || System.nanoTime() - start > patience.toNanos()) {
          throw e;
        }
      }
    }
  }

  /** Starts later calls at this node, such as a leader that an answer named. */
  public void prefer(String url) {
    preferred = HttpCaller.serverUrl(url, credentials != null);
  }

  /** Says whether this address has passed to another cluster, so that calls leave it out. */
  public void setForeign(URI server, boolean isForeign) {
    if (isForeign) {
      foreign.add(server);
    } else {
      foreign.remove(server);
    }
  }

  /** The loop of all connections, which ends when this is closed. */
  public EventLoop loop() {
    return caller.loop();
  }

  private static byte[] whole(Reply reply) throws IOException {
    try (reply) {
      return reply.body().readAllBytes();
    }
  }

  private <T> T retry(Call call, @Nullable URI only, Reader<T> reader) {
    long start = System.nanoTime();
    var problems = new LinkedHashMap<URI, String>();
    Exception last = null;
    for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      if (choosesLog && logHeader.isEmpty()) {
        Optional.ofNullable(LogPoll.choose(caller, urls, table)).ifPresent(this::onlyLog);
      }
      long askedMillis = 0;
      boolean hopeless = true;
      long edition = credentials == null ? 0 : credentials.edition();
      var untried = new ArrayDeque<>(only != null ? List.of(only) : order());
      var tries = new HashMap<URI, Integer>();
      for (URI server; (server = untried.poll()) != null; ) {
        if (caller.isClosed() || Thread.currentThread().isInterrupted()) {
          throw new UnavailableException("stopped before an answer came", last);
        }
        if (only == null && foreign.contains(server)) {
          problems.put(server, server + ": it belongs to another cluster");
          hopeless = false;
          continue;
        }
        try {
          Reply reply =
              Exchange.send(
                  caller,
                  server,
                  call.at(table)
                      .headers(
                          logHeader.isEmpty() && only == null ? headerFor(writtenLog) : logHeader),
                  only == null && urls.size() + learned.size() + caller.addressCount(server) > 2);
          if (reply.status() < 300) {
            preferred = only == null ? server : preferred;
            Optional.ofNullable(reply.header(OriginUrls.HEADER))
                .map(List::of)
                .ifPresent(this::learn);
            return reader.read(reply);
          }
          askedMillis = Math.max(askedMillis, retryAfterMillis(reply));
          last = passingError(reply);
        } catch (IOException e) {
          last = e;
        }
        if (!(last instanceof ConnectException)) {
          doubts.incrementAndGet();
        }
        if (only == null || last instanceof IOException) {
          caller.moveOn(server);
          if (tries.merge(server, 1, Integer::sum) < caller.addressCount(server)) {
            untried.add(server);
          }
        }
        hopeless &= SocketFailures.isDistrust(last);
        problems.put(server, server + ": " + last.getMessage());
      }
      if (hopeless && credentials != null && credentials.reread() != edition) {
        continue; // The files were replaced a moment ago, and the new ones are yet to be tried.
      }
      long leftNanos = TimeUnit.NANOSECONDS.convert(call.retryFor()) - (System.nanoTime() - start);
      if (leftNanos <= 0 || hopeless) {
        throw new UnavailableException(
            "no node could answer (" + String.join("; ", problems.values()) + ")", last);
      }
      long millis = askedMillis + ThreadLocalRandom.current().nextLong(pause / 2, pause * 3 / 2);
      LockSupport.parkNanos(Math.min(leftNanos, millis * 1_000_000));
    }
  }

  private List<URI> order() {
    URI first = preferred;
    var order = new ArrayList<>(known());
    if (order.contains(first)) {
      Collections.rotate(order, -order.indexOf(first));
    } else {
      order.addFirst(first);
    }
    // A dead machine refuses nothing, so it is waited for only after the others.
    for (int left = order.size(); left > 1 && !caller.acceptsAtOnce(order.getFirst()); left--) {
      Collections.rotate(order, -1);
    }
    return order;
  }

  /** Returns an error that is worth another try, and throws any other. */
  private RefusedException passingError(Reply reply) throws IOException {
    try (reply) {
      var error = RefusedException.of(reply.status(), reply.body().readNBytes(ERROR_BYTES));
      if (!isPassing(error)) {
        throw error;
      }
      return error;
    }
  }

  /** Whether the same call is worth another try. */
  public static boolean isPassing(RefusedException error) {
    return error.status() >= 500
        || error.status() == 408
        || (error.status() == 421 && !error.code().equals("not_held"))
        || error.status() == 429;
  }

  private static long retryAfterMillis(Reply reply) {
    String seconds = reply.header("Retry-After");
    boolean asked = reply.status() == 429 && seconds != null && seconds.matches("\\d{1,4}");
    return asked ? 1000 * Long.parseLong(seconds) : 0;
  }

  @Override
  public void close() {
    caller.close();
  }
}
