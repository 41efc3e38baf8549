package io.tidemark.server.origin.control;

import io.tidemark.server.origin.fleet.Survey;
import java.util.Optional;
import java.util.UUID;

/**
 * One of the leader's jobs, without I/O. It keeps only timers, which a new leader starts afresh.
 */
interface Decider {
  /** The command that is due now, if any. */
  Optional<Command> decide(Control control, UUID logId, Survey survey);
}
