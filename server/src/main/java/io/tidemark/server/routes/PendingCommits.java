package io.tidemark.server.routes;

import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.Tickets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The builds whose commands have taken a ticket for the commit. Such a command may be dead, with
 * its last request still on its way, so a list of versions is final only once that ticket has
 * ended.
 */
record PendingCommits(ControlState state, CommandSender proposer, LongSupplier ledgerMillis) {
  /** Outlasts a first ticket, and stays within a caller's usual patience. */
  private static final Duration PATIENCE = Duration.ofMillis(3500);

  private static final Duration POLL = Duration.ofMillis(10);

  /** Waits for those that the synced state has. False if one can still commit. */
  boolean settle() {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (String ticket : unended()) {
      while (state.isTicketOpen(ticket, ledgerMillis.getAsLong())) {
        if (System.nanoTime() - deadline > 0) {
          return false;
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
      if (unended().contains(ticket)) {
        // It has lapsed by this origin's clock, but the leader's dates the commit.
        ControlAnswers.await(proposer.propose(new Command.EndTicket(ticket)));
      }
    }
    return true;
  }

  private List<String> unended() {
    return state.applied().tickets().unended().stream().filter(Tickets::isForCommit).toList();
  }
}
