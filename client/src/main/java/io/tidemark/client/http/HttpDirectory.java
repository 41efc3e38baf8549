package io.tidemark.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tidemark.core.Catalog;
import io.tidemark.core.Failures;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.net.tls.Credentials;
import io.tidemark.stream.Directory;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the catalog from an origin, or from a relay if no origin answers. Look-ups are rare, so
 * each has a thread of its own, and nothing is left behind in thousands of subscribers or at the
 * origins. Those that a node's tables make together share connections.
 */
public final class HttpDirectory implements Directory {
  private static final Logger LOG = LoggerFactory.getLogger(HttpDirectory.class);
  private static final Call LOOKUP = once("/v1/catalog");

  /** Followed by a log id, and answered with {@code true} or {@code false}. */
  public static final String DROPPED_PATH = "/v1/dropped-logs/";

  /** The same for a table's name. */
  public static final String DROPPED_NAME_PATH = "/v1/dropped-tables/";

  /** Lists all the drops, once the origin is sure to be current. */
  public static final String DROPS_PATH = "/v1/drops";

  /** What the origins said to a look-up, whatever a relay did: their catalog, or none. */
  public record Answer(@Nullable Catalog catalog) {}

  private final KnownOrigins origins;
  private final List<String> relays;
  private final @Nullable Credentials credentials;
  private final TableName table;
  private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt());
  private volatile @Nullable Answer lastAnswer;
  private volatile boolean warned;

  /** Throws {@link IllegalArgumentException} if a URL cannot be called. */
  public HttpDirectory(
      List<String> origins, List<String> relays, @Nullable Credentials credentials) {
    this(origins, relays, credentials, TableName.DEFAULT);
  }

  /** The same for any table. */
  public HttpDirectory(
      List<String> origins,
      List<String> relays,
      @Nullable Credentials credentials,
      TableName table) {
    this(new KnownOrigins(origins, credentials != null), relays, credentials, table);
  }

  /** For one of several tables of a node. */
  public HttpDirectory(
      KnownOrigins origins,
      List<String> relays,
      @Nullable Credentials credentials,
      TableName table) {
    this.table = table;
    this.origins = origins;
    this.relays = relayUrls(relays, credentials != null);
    this.credentials = credentials;
  }

  /** As {@link Origins#parse}, but there need be none. */
  public static List<String> relayUrls(List<String> urls, boolean hasCredentials) {
    return urls.stream().allMatch(entry -> entry.replace(",", "").isBlank())
        ? List.of()
        : Origins.parse(urls, hasCredentials).stream().map(URI::toString).toList();
  }

  @Override
  public CompletableFuture<Catalog> lookup() {
    CatalogPoll poll = poll(origins.given(), null);
    CompletableFuture<Catalog> answer =
        poll.result()
            .exceptionallyCompose(failure ->
                poll.wasAnswered() || poll.wasRefused()
                    ? failedFuture(failure)
                    : firstOf(
                        origins.successorsAndAnnounced(table),
                        urls -> poll(urls, null).result(),
                        failure));
    return noted(answer)
        .exceptionallyCompose(
            failure -> poll.wasAnswered() ? failedFuture(failure) : askRelays(null, failure))
        .thenCompose(found ->
            poll.wasRefused()
                ? isDropped(found.logId()).handle((_, _) -> found)
                : completedFuture(found))
        .thenCompose(this::unlessDropped);
  }

  @Override
  public void remember(Catalog held) {
    origins.remember(table, held);
  }

  /** One answer is enough if it is of the log that is held, as nearly all are. */
  @Override
  public CompletableFuture<Catalog> lookup(UUID held) {
    CompletableFuture<Catalog> answer =
        ask(origins.given())
            .thenCompose(found ->
                found.logId().equals(held)
                    ? completedFuture(found)
                    : poll(origins.given(), held).result())
            .exceptionallyCompose(failure -> askSuccessorsForAnotherLog(held, failure));
    return noted(answer).exceptionallyCompose(failure -> askRelays(held, failure));
  }

  /** Their word for the same log would hide that the given addresses are of no use. */
  private CompletableFuture<Catalog> askSuccessorsForAnotherLog(UUID held, Throwable ofGiven) {
    return firstOf(origins.successors(table), urls -> poll(urls, held).result(), ofGiven)
        .thenCompose(
            found -> found.logId().equals(held) ? failedFuture(ofGiven) : completedFuture(found));
  }

  private static <T> CompletableFuture<T> firstOf(
      List<List<String>> sets,
      Function<List<String>, CompletableFuture<T>> question,
      Throwable otherwise) {
    CompletableFuture<T> answer = failedFuture(otherwise);
    for (List<String> urls : sets) {
      answer = answer.exceptionallyCompose(_ -> question.apply(urls));
    }
    return answer.exceptionallyCompose(_ -> failedFuture(otherwise));
  }

  private CompletableFuture<Catalog> noted(CompletableFuture<Catalog> answer) {
    return answer.whenComplete((found, _) -> lastAnswer = new Answer(found));
  }

  @Override
  public boolean isHearsay() {
    Answer last = lastAnswer;
    return last != null && last.catalog() == null;
  }

  /** Null until a look-up has ended. A node makes its first once it has read its disk. */
  public @Nullable Answer lastAnswer() {
    return lastAnswer;
  }

  /** Whether an operator dropped the table of this log. A cluster that never had it says no. */
  public CompletableFuture<Boolean> isDropped(UUID logId) {
    return isDropped(logId, null);
  }

  /** The same for a node that holds it, which origins that lack the table then tell of. */
  public CompletableFuture<Boolean> isDropped(UUID logId, @Nullable String node) {
    return askWhether(askedBy(node, table, DROPPED_PATH + logId))
        .thenApply(gone -> {
          if (gone) {
            origins.droppedLogs().add(logId);
          }
          return gone;
        });
  }

  /** Whether an operator dropped the last table that had this one's name. */
  public CompletableFuture<Boolean> isNameDropped(@Nullable String node) {
    return askWhether(askedBy(node, table, DROPPED_NAME_PATH + table));
  }

  /** The target of a question about a drop that says which node wants the table. */
  public static String askedBy(@Nullable String node, TableName table, String path) {
    return node == null ? path : Call.get(path).query("table", table).query("node", node).target();
  }

  /** Asks each origin in turn, as one that is cut off from the leader says no for as long. */
  private CompletableFuture<Boolean> askWhether(String path) {
    var order = new ArrayList<>(origins.given());
    Collections.rotate(order, turn.incrementAndGet());
    return orFromSuccessors(sendInOrder(order, once(path)), once(path))
        .thenApply(answer -> new String(answer, UTF_8).strip().equals("true"));
  }

  /** Asks any of the given origins, or failing those, of the ones that have replaced them. */
  public CompletableFuture<byte[]> get(String path) {
    return orFromSuccessors(send(origins.given(), once(path)), once(path));
  }

  private CompletableFuture<byte[]> orFromSuccessors(CompletableFuture<byte[]> ofGiven, Call call) {
    return ofGiven.exceptionallyCompose(failure ->
        firstOf(origins.successorsAndAnnounced(table), urls -> send(urls, call), failure));
  }

  /** Asks every origin of the catalog at once, and passes on the answers of those that give one. */
  public void askEachOrigin(Call call, Consumer<byte[]> answers) {
    var _ =
        get(LOOKUP.target())
            .thenApply(Catalog::fromBytesOrTree)
            .thenAccept(catalog ->
                catalog.nodes(Role.ORIGIN).stream()
                    .map(Node::http)
                    .filter(url -> !url.isEmpty())
                    .forEach(url -> send(List.of(url), once(call)).thenAccept(answers)));
  }

  /** Asks all of the given relays at once. */
  public List<CompletableFuture<byte[]>> getFromEachRelay(String path) {
    return relays.stream().map(url -> send(List.of(url), once(path))).toList();
  }

  private static Call once(String path) {
    return once(Call.get(path));
  }

  private static Call once(Call call) {
    return call.patience(Duration.ofSeconds(3)).retryFor(Duration.ZERO);
  }

  /** A relay may be left on a dead log, so its word never leads a node from the log it holds. */
  private CompletableFuture<Catalog> askRelays(@Nullable UUID held, Throwable ofOrigins) {
    if (relays.isEmpty()) {
      return failedFuture(ofOrigins);
    }
    return (held == null ? poll(relays, null).result() : ask(relays))
        .exceptionallyCompose(ofRelays ->
            failedFuture(
                new IOException(
                    Failures.describe(ofOrigins)
                        + "; nor a relay: "
                        + Failures.describe(ofRelays))))
        .thenCompose(found -> {
          if (held != null && !found.logId().equals(held)) {
            return failedFuture(ofOrigins);
          }
          if (!warned) {
            warned = true;
            LOG.warn(
                "took the catalog from a relay, as no origin answers: {}",
                Failures.describe(ofOrigins));
          }
          return completedFuture(found);
        });
  }

  private CatalogPoll poll(List<String> urls, @Nullable UUID held) {
    var poll = new CatalogPoll(urls.size(), held);
    urls.forEach(url -> ask(List.of(url)).whenComplete(poll::count));
    return poll;
  }

  private CompletableFuture<Catalog> ask(List<String> anyOf) {
    return catalogAt(anyOf).thenCompose(this::unlessDropped);
  }

  private CompletableFuture<Catalog> catalogAt(List<String> anyOf) {
    return send(anyOf, LOOKUP.query("table", table.isDefault() ? null : table))
        .thenApply(Catalog::fromBytesOrTree);
  }

  /** A relay or an origin that is cut off goes on offering a dropped table. */
  private CompletableFuture<Catalog> unlessDropped(Catalog found) {
    UUID log = found.logId();
    if (!origins.droppedLogs().contains(log)) {
      return completedFuture(found);
    }
    return isBack(log)
        .exceptionally(_ -> false)
        .thenCompose(back -> {
          if (!back) {
            return failedFuture(new IOException("its table was dropped"));
          }
          origins.droppedLogs().remove(log);
          return completedFuture(found);
        });
  }

  /** Whether old disks have undone its drop. Only an origin with a majority lists the drops. */
  private CompletableFuture<Boolean> isBack(UUID log) {
    return get(DROPS_PATH)
        .thenCompose(drops ->
            new String(drops, UTF_8).contains(log.toString())
                ? completedFuture(false)
                : catalogAt(origins.given()).thenApply(own -> own.logId().equals(log)));
  }

  private CompletableFuture<byte[]> send(List<String> anyOf, Call call) {
    var order = new ArrayList<>(anyOf);
    Collections.shuffle(order); // Spreads a fleet that starts at once.
    return sendInOrder(order, call);
  }

  private CompletableFuture<byte[]> sendInOrder(List<String> order, Call call) {
    return CompletableFuture.supplyAsync(
        () -> fetch(order, call), Thread.ofPlatform().daemon().name("tidemark-directory")::start);
  }

  private byte[] fetch(List<String> order, Call call) {
    // Without the query and the table's name or log, which come after the second slash.
    String route = call.target().replaceFirst("^(/[^/]*/[^/?]*).*", "$1");
    return origins.calls.ask(
        order,
        credentials,
        route,
        nodes -> {
          byte[] answer = nodes.call(call);
          origins.heardThrough(nodes);
          return answer;
        });
  }
}
