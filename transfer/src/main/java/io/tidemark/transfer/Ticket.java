package io.tidemark.transfer;

import io.tidemark.api.status.TableList;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import java.time.Duration;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/**
 * Makes the calls of one operator's command. They act only while their ticket is open at the
 * origins, so none that a frozen origin reads late can act once this is closed. A process that is
 * told to stop closes it too.
 */
public final class Ticket implements AutoCloseable {
  private static final String PATH = "/v1/tickets";
  private static final String ENDED = "ticket_ended";
  private static final int MAX_TICKETS = 3;

  private final Origins origins;
  private final String path;
  private final Duration retryFor;
  private final Duration term;
  private final boolean forCommit;

  private volatile String name;

  private final Thread onStop = new Thread(this::end, "tidemark-end-ticket");
  private volatile boolean ended;

  private long askedNanos;
  private volatile long openedNanos;
  private volatile Duration lifetime;
  private int opened;

  /** Whether it lapsed before its time, as when a new leader's clock steps forward. */
  private boolean lapsedEarly;

  /**
   * @param longest the call that may take longest
   */
  public Ticket(Origins origins, Call longest) {
    this(origins, longest, PATH);
  }

  /** One under which a build commits, which a list of versions waits for. */
  public static Ticket forCommit(Origins origins, Call word, Duration term) {
    return new Ticket(origins, word, PATH, term, true);
  }

  private Ticket(Origins origins, Call longest, String path) {
    this(origins, longest, path, longest.retryFor().plus(longest.patience()), false);
  }

  private Ticket(Origins origins, Call longest, String path, Duration term, boolean forCommit) {
    this.forCommit = forCommit;
    this.path = path;
    this.origins = origins;
    retryFor = longest.retryFor();
    this.term = term;
    lifetime = term;
    name = open();
    try {
      Runtime.getRuntime().addShutdownHook(onStop);
    } catch (IllegalStateException stopping) {
      throw stopped();
    }
  }

  private static Failure stopped() {
    return new Failure("the command was stopped");
  }

  /** Makes one call under a ticket of its own. */
  public static JsonNode once(Origins origins, Call call) {
    try (var ticket = new Ticket(origins, call)) {
      return ticket.call(call);
    }
  }

  /** The same for a change to the list of tables, which takes no grant for the default table. */
  public static JsonNode onceForTables(Origins cluster, Call call) {
    try (var ticket = new Ticket(cluster, call, TableList.TICKETS_PATH)) {
      return ticket.call(call);
    }
  }

  private String open() {
    opened++;
    lapsedEarly = false;
    lifetime = term;
    askedNanos = System.nanoTime();
    Call call =
        Call.post(path)
            .retryFor(retryFor)
            .query("lifetime_ms", term.toMillis())
            .query("for_commit", forCommit ? true : null);
    String drawn = Replies.tree(origins.call(call)).path("ticket").asString();
    openedNanos = System.nanoTime();
    return UUID.fromString(drawn).toString();
  }

  /** The call as one under this ticket, for a caller that sends it itself. */
  public Call on(Call call) {
    String open = name;
    // In this order, no ticket is used that the stopping process has not ended.
    if (ended) {
      throw stopped();
    }
    return call.query("ticket", open);
  }

  public JsonNode call(Call call) {
    while (true) {
      if (term.plus(age()).minus(lifetime).compareTo(term.dividedBy(10)) > 0) {
        renew(call);
      }
      try {
        return Replies.tree(origins.call(on(call)));
      } catch (RefusedException e) {
        if (!e.code().equals(ENDED) || opened == MAX_TICKETS) {
          throw e;
        }
        // A command that a later one has overtaken gets the same answer, but can renew.
        renew(call);
        if (!lapsedEarly) {
          throw e;
        }
        name = open();
      }
    }
  }

  /** If the ticket has lapsed, the next call under it says whether the command had acted. */
  private void renew(Call before) {
    Duration granted = lifetime;
    // One whose answer is lost may count too.
    lifetime = term.plus(age());
    try {
      origins.call(
          Call.post(path + "/" + name)
              .query("lifetime_ms", lifetime.toMillis())
              .retryFor(before.retryFor()));
    } catch (RefusedException e) {
      if (!e.code().equals(ENDED)) {
        throw e;
      }
      lifetime = granted;
      lapsedEarly |= age().compareTo(lifetime) < 0;
    }
  }

  private Duration age() {
    return Duration.ofNanos(System.nanoTime() - askedNanos);
  }

  /** Returns once the ticket is ended, or has lapsed while no origin answered. */
  @Override
  public void close() {
    try {
      end();
    } finally {
      try {
        Runtime.getRuntime().removeShutdownHook(onStop);
      } catch (IllegalStateException stopping) {
        // The hook is running, and a second end does no harm.
      }
    }
  }

  private void end() {
    ended = true;
    // The origins' time may run a tenth slow.
    Duration left =
        lifetime.plus(lifetime.dividedBy(8)).minusNanos(System.nanoTime() - openedNanos);
    try {
      origins.call(Call.of("DELETE", path + "/" + name).retryFor(left));
    } catch (UnavailableException lapsed) {
      // The command's own outcome is the one to report.
    }
  }
}
