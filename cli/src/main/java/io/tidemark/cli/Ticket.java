package io.tidemark.cli;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Makes the calls of one operator's command. They act only while their ticket is open at the
 * origins, so none that a frozen origin reads late can act once this is closed.
 */
public final class Ticket implements AutoCloseable {
  private final Origins origins;

  /** Null at origins of release 0.2.0, which have no tickets. */
  private final @Nullable String name;

  private final Duration term;
  private final long askedNanos = System.nanoTime();
  private final long openedNanos;
  private Duration lifetime;

  /**
   * @param longest the call that may take longest
   */
  public Ticket(Origins origins, Call longest) {
    this.origins = origins;
    term = longest.retryFor().plus(longest.patience());
    lifetime = term;
    name = open(Call.post("/v1/tickets").retryFor(longest.retryFor()));
    openedNanos = System.nanoTime();
  }

  /** Makes one call under a ticket of its own. */
  public static JsonNode once(Origins origins, Call call) {
    try (var ticket = new Ticket(origins, call)) {
      return ticket.call(call);
    }
  }

  private @Nullable String open(Call call) {
    try {
      JsonNode answer = Replies.tree(origins.call(call.query("lifetime_ms", term.toMillis())));
      return UUID.fromString(answer.path("ticket").asString()).toString();
    } catch (RefusedException e) {
      if (e.status() == 404) {
        return null;
      }
      throw e;
    }
  }

  public JsonNode call(Call call) {
    Duration wanted = term.plusNanos(System.nanoTime() - askedNanos);
    if (name != null && wanted.minus(lifetime).compareTo(term.dividedBy(10)) > 0) {
      lifetime = wanted;
      origins.call(
          Call.post("/v1/tickets/" + name)
              .query("lifetime_ms", wanted.toMillis())
              .retryFor(call.retryFor()));
    }
    return Replies.tree(origins.call(call.query("ticket", name)));
  }

  /** Returns once the ticket is ended, or has lapsed while no origin answered. */
  @Override
  public void close() {
    if (name != null) {
      // The origins' time may run a tenth slow.
      Duration left =
          lifetime.plus(lifetime.dividedBy(8)).minusNanos(System.nanoTime() - openedNanos);
      try {
        origins.call(Call.of("DELETE", "/v1/tickets/" + name).retryFor(left));
      } catch (UnavailableException lapsed) {
        // The command's own outcome is the one to report.
      }
    }
  }
}
