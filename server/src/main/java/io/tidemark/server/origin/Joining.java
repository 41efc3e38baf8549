package io.tidemark.server.origin;

import io.tidemark.api.status.OriginList;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.Json;
import io.tidemark.node.NodeOptions;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.member.Chores;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the origins of {@code --join} which cluster they are of, so that no other can add this one.
 */
final class Joining implements Chores.Chore {
  private static final Logger LOG = LoggerFactory.getLogger(Joining.class);
  private static final Call QUESTION =
      Call.get(OriginList.PATH).patience(Duration.ofSeconds(3)).retryFor(Duration.ofSeconds(5));

  private static final Duration BETWEEN_QUESTIONS = Duration.ofSeconds(2);

  private final NodeOptions node;
  private final Consensus consensus;
  private boolean known;

  Joining(NodeOptions node, Consensus consensus) {
    this.node = node;
    this.consensus = consensus;
  }

  /** Blocks. */
  @Override
  public synchronized void run() {
    if (known || consensus.caughtUp()) {
      return;
    }
    try (var origins = new Origins(node.origins(), node.credentials()).choosingLog(true)) {
      UUID logId = Json.mapper().readValue(origins.call(QUESTION), OriginList.class).logId();
      UUID own = consensus.membership().status().logId();
      if (own != null && !own.equals(logId)) {
        LOG.warn(
            "--join names a cluster with log {}, but this folder is of log {}: only an empty folder can join that cluster",
            logId,
            own);
      }
      consensus.membership().mayJoin(logId);
      known = own != null;
      if (!known) {
        // The addresses that did not answer may yet outvote those that did.
        LockSupport.parkNanos(BETWEEN_QUESTIONS.toNanos());
      }
    } catch (UnavailableException | RefusedException e) {
      if (!consensus.caughtUp()) {
        LOG.warn("No origin of --join says which cluster to join: {}", e.getMessage());
      }
    }
  }
}
