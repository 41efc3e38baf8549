package io.tidemark.origin.control;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.origin.ledger.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The operators' commands whose callers still wait. A request can lie in a frozen origin for any
 * time, so it acts only while its ticket is open, and the caller ends that before it returns.
 *
 * @param all one that was ended stays until it would have lapsed, so that nothing opens it again
 * @param steeredMillis when the ticket of the last pause or resume was opened
 */
public record Tickets(List<Ticket> all, long steeredMillis) {
  static final Tickets NONE = new Tickets(List.of(), 0);

  private static final String ROLLBACK = "rollback@";

  /** No drawn name starts so, as each has a 4 or a 3 for the last of these digits. */
  private static final String FOR_COMMIT = "00000000-0000-0";

  record Ticket(String name, long openedMillis, long untilMillis, boolean ended) {}

  /** The id of a rollback that commits only while this ticket is open. */
  public static String rollbackId(String ticket) {
    return ROLLBACK + ticket;
  }

  static boolean isRollbackId(String id) {
    return id.startsWith(ROLLBACK);
  }

  /** A drawn name, marked as that of a ticket under which a build is to commit. */
  public static String forCommit(String drawn) {
    return FOR_COMMIT + drawn.substring(FOR_COMMIT.length());
  }

  public static boolean isForCommit(String name) {
    return name.startsWith(FOR_COMMIT);
  }

  /** The names of those that are open, or have only lapsed. */
  public List<String> unended() {
    return all.stream().filter(each -> !each.ended).map(Ticket::name).toList();
  }

  boolean isOpen(String name, long nowMillis) {
    return open(name, nowMillis).isPresent();
  }

  /** When it lapses; 0 unless it is open. */
  public long untilMillis(String name) {
    return open(name, 0).map(Ticket::untilMillis).orElse(0L);
  }

  private Optional<Ticket> open(String name, long nowMillis) {
    return all.stream()
        .filter(each -> each.name.equals(name) && !each.ended && nowMillis < each.untilMillis)
        .findAny();
  }

  private Ticket require(String name, long nowMillis) {
    return open(name, nowMillis).orElseThrow(Tickets::late);
  }

  private static NotAllowedException late() {
    return new NotAllowedException(
        Proposal.Ticketed.LATE.reason().code(), Proposal.Ticketed.LATE.message());
  }

  /** Throws {@link NotAllowedException} if the command comes too late. */
  Tickets apply(Command command, VersionHistory history, long nowMillis) {
    return switch (command) {
      case Command.OpenTicket c -> opening(c, nowMillis);
      case Command.RenewTicket c -> {
        Ticket old = require(c.name(), nowMillis);
        long until = Math.max(old.untilMillis, old.openedMillis + c.lifetimeMillis());
        yield edited(c.name(), _ -> new Ticket(old.name, old.openedMillis, until, false));
      }
      case Command.EndTicket c ->
          edited(c.name(), old -> new Ticket(old.name, old.openedMillis, old.untilMillis, true));
      case Command.Ticketed c -> {
        long opened = require(c.ticket(), nowMillis).openedMillis;
        if (!(c.command() instanceof Command.Steer)) {
          yield this;
        } else if (opened < steeredMillis) {
          // Its caller was killed, and left the ticket open.
          throw late();
        }
        yield new Tickets(all, opened);
      }
      case Command.Commit c -> {
        Terms terms = c.version().terms();
        // A rollback that is called late has never acted, so its caller may take another ticket.
        if (terms.rollbackOf() != 0
            && isRollbackId(terms.id())
            && history.withId(terms.id()).isEmpty()) {
          require(terms.id().substring(ROLLBACK.length()), nowMillis);
        }
        yield this;
      }
      default -> this;
    };
  }

  private Tickets opening(Command.OpenTicket command, long nowMillis) {
    var next = new ArrayList<>(all);
    if (next.stream().noneMatch(each -> each.name.equals(command.name()))) {
      long opened = command.openedMillis();
      next.add(new Ticket(command.name(), opened, opened + command.lifetimeMillis(), false));
    }
    next.removeIf(each -> each.untilMillis <= nowMillis);
    return new Tickets(List.copyOf(next), steeredMillis);
  }

  private Tickets edited(String name, UnaryOperator<Ticket> edit) {
    return new Tickets(
        all.stream().map(each -> each.name.equals(name) ? edit.apply(each) : each).toList(),
        steeredMillis);
  }

  void write(FieldWriter out) {
    out.messages(
        1,
        all,
        (each, to) -> {
          to.string(1, each.name).uint(2, each.openedMillis);
          to.uint(3, each.untilMillis).bool(4, each.ended);
        });
    out.uint(2, steeredMillis);
  }

  static Tickets read(FieldReader in) {
    return new Tickets(
        in.messages(
            1, each -> new Ticket(each.string(1), each.uint(2), each.uint(3), each.bool(4))),
        in.uint(2));
  }

  /** As releases up to 0.3.0 stored it. */
  static Tickets decode(Decoder in) {
    return new Tickets(
        in.list(each -> new Ticket(each.string(), each.varint(), each.varint(), each.bool())),
        in.varint());
  }
}
