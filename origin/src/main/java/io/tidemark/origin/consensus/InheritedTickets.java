package io.tidemark.origin.consensus;

import io.tidemark.origin.ledger.ReplicatedState;
import io.tidemark.origin.ledger.ReplicatedState.OpenTicket;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tickets of one table that were open when this process first led it. They lapse by the
 * ledger's time, which may lack the outage before that. Safe on any thread.
 */
final class InheritedTickets {
  private final ReplicatedState control;
  private @Nullable Set<String> names;

  InheritedTickets(ReplicatedState control) {
    this.control = control;
  }

  /**
   * A command to end each that the ledger takes for open, though it may have lapsed. For a leader,
   * before it takes a proposal.
   *
   * @param missedMillis the most that the ledger's time may lack
   */
  synchronized List<byte[]> ends(long ledgerMillis, long missedMillis) {
    if (names != null && (names.isEmpty() || missedMillis == 0)) {
      return List.of();
    }
    Set<String> inherited = names;
    List<OpenTicket> open =
        control.openTickets(ledgerMillis).stream()
            .filter(ticket -> inherited == null || inherited.contains(ticket.name()))
            .toList();
    names = open.stream().map(OpenTicket::name).collect(Collectors.toSet());
    return open.stream()
        .filter(ticket -> ticket.untilMillis() - ledgerMillis <= missedMillis)
        .map(OpenTicket::end)
        .toList();
  }
}
