package io.tidemark.consensus;

import io.tidemark.consensus.raft.Members;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.core.io.Clock;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each change of status to other threads, to the machine and to the log. */
final class StatusReporter {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDriver.class);

  /** Peers that start together are rarely further apart, so a shorter wait is not worth a line. */
  private static final Duration QUIET_WAIT = Duration.ofSeconds(3);

  private final Clock clock;
  private final Machine machine;
  private volatile RaftStatus status;
  private @Nullable String loggedWait;
  private long quietUntil;
  private long loggedVersion;

  StatusReporter(Clock clock, Machine machine, RaftStatus first) {
    this.status = first;
    this.clock = clock;
    this.machine = machine;
    this.quietUntil = clock.nanos() + QUIET_WAIT.toNanos();
  }

  RaftStatus status() {
    return status;
  }

  void report(RaftStatus next) {
    String wait = next.waitingFor();
    if (wait != null && !wait.equals(loggedWait) && clock.nanos() > quietUntil) {
      loggedWait = wait;
      quietUntil = clock.nanos() + QUIET_WAIT.toNanos();
      if (wait.equals(RaftStatus.TO_BE_ADDED)) {
        LOG.info("Waiting for {}", wait);
      } else {
        LOG.warn(
            "Waiting for {}. A peer may hold saved writes that this origin lacks. If one is lost for"
                + " good, restart with --start-without NAME@TERM, giving that term",
            wait);
      }
    }
    RaftStatus before = status;
    if (next.equals(before)) {
      return;
    }
    status = next;
    if (!next.startedWithout().equals(before.startedWithout())) {
      LOG.warn(
          "Started without {}: saved writes that only they held are lost", next.startedWithout());
    }
    Members members = next.members();
    if (next.settled() && members.version() > loggedVersion) {
      loggedVersion = members.version();
      LOG.info("The origins are now {}, of which {} vote", members.addresses(), members.voters());
    }
    if (before.started()) {
      next.sick()
          .forEach((name, trouble) -> {
            if (!Objects.equals(trouble, before.sick().get(name))) {
              LOG.info("{} is sick: {}", name, trouble);
            }
          });
      before.sick().keySet().stream()
          .filter(name -> !next.sick().containsKey(name))
          .forEach(name -> LOG.info("{} is well again", name));
    }
    machine.onStatus(next);
  }
}
