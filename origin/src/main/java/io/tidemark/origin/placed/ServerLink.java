package io.tidemark.origin.placed;

import io.tidemark.core.Failures;
import io.tidemark.core.Node;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Link;
import io.tidemark.origin.parts.Ask;
import io.tidemark.origin.parts.PartStatus;
import io.tidemark.origin.parts.ServerReply;
import io.tidemark.store.NotReadyException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** One table server's link to this origin. All that it has said ends with the link. */
final class ServerLink {
  private static final long SHUNNED_NANOS = Duration.ofSeconds(1).toNanos();

  /** It may be a whole interval of an idle table late. */
  private static final long BELIEVED_NANOS = Duration.ofSeconds(3).toNanos();

  final Node node;
  final long openedNanos;
  private final Clock clock;
  private final Link link;
  private final LongSupplier epoch;
  private final Map<Long, CompletableFuture<ServerReply>> open = new LinkedHashMap<>();
  private volatile Map<Integer, PartStatus> parts = Map.of();
  private volatile String problem = "it has yet to report";
  private volatile boolean full = true;
  private volatile boolean empty;
  private volatile long heardNanos;
  private long shunnedUntilNanos;
  private long lastId;
  private boolean reporting;
  private boolean closed;

  ServerLink(Clock clock, Node node, Link link, LongSupplier epoch) {
    this.clock = clock;
    this.node = node;
    this.link = link;
    this.epoch = epoch;
    openedNanos = clock.nanos();
    heardNanos = openedNanos;
    shunnedUntilNanos = heardNanos;
  }

  /** Fails if the server cannot answer, or once the link closes. */
  <R extends ServerReply> CompletableFuture<R> ask(Ask ask, Class<R> kind) {
    var reply = new CompletableFuture<ServerReply>();
    if (closed) {
      reply.complete(new ServerReply.Failed("its link has closed"));
    } else {
      open.put(++lastId, reply);
      link.send(new Ask.Sent(lastId, epoch.getAsLong(), ask).toBytes());
    }
    return reply.thenApply(said -> {
      if (said instanceof ServerReply.Failed(String reason)) {
        throw new NotReadyException(
            "the table server %s cannot answer: %s".formatted(node.name(), reason));
      }
      return kind.cast(said);
    });
  }

  void tell(Ask ask) {
    var _ = ask(ask, ServerReply.Done.class);
  }

  /** Asks how it stands, unless the last such question is open. */
  void poll(Ask.Report ask, Runnable onAnswer) {
    if (!reporting) {
      reporting = true;
      ask(ask, ServerReply.Stands.class)
          .whenComplete((stands, failure) -> {
            reporting = false;
            parts =
                failure != null
                    ? Map.of()
                    : stands.parts().stream()
                        .collect(Collectors.toMap(PartStatus::part, part -> part));
            problem = failure != null ? Failures.describe(failure) : stands.problem();
            full = failure != null || stands.full();
            empty = failure == null && stands.empty();
            onAnswer.run();
          });
    }
  }

  void onHeard() {
    heardNanos = clock.nanos();
  }

  void onReply(ServerReply.Sent sent) {
    onHeard();
    CompletableFuture<ServerReply> asked = open.remove(sent.id());
    Decoder.require(asked != null, "an answer to no question");
    Objects.requireNonNull(asked).complete(sent.reply());
  }

  /** Safe on any thread, as are {@link #isHeard}, {@link #standing} and {@link #problem}. */
  long heardNanos() {
    return heardNanos;
  }

  boolean isHeard() {
    return clock.nanos() - heardNanos < BELIEVED_NANOS;
  }

  Optional<PartStatus> standing(int part) {
    return Optional.ofNullable(parts.get(part)).filter(_ -> isHeard());
  }

  /** Empty if it has none. */
  String problem() {
    return problem;
  }

  /** Whether it has no room for another part, or has yet to say. Safe on any thread. */
  boolean isFull() {
    return full;
  }

  /** Whether its disk has no row of the table. Safe on any thread. */
  boolean isEmpty() {
    return empty;
  }

  /** A server that has just called has yet to measure its room. Safe on any thread. */
  boolean isKnownToBeFull() {
    return full && clock.nanos() - openedNanos > BELIEVED_NANOS;
  }

  /** It was slow, so others are asked first for a while. */
  void shun() {
    shunnedUntilNanos = clock.nanos() + SHUNNED_NANOS;
  }

  boolean isShunned() {
    return clock.nanos() < shunnedUntilNanos;
  }

  void close() {
    closed = true;
    link.close();
    List<CompletableFuture<ServerReply>> unanswered = List.copyOf(open.values());
    open.clear();
    unanswered.forEach(reply -> reply.complete(new ServerReply.Failed("its link has closed")));
  }
}
