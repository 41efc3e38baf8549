package io.tidemark.server.origin;

import io.tidemark.consensus.journal.Journal;
import io.tidemark.core.io.Disk;
import io.tidemark.net.FileTrees;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.control.ErasureTimes;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.member.Chores;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.erasure.EarlierErasures;
import io.tidemark.publish.erasure.ListKeeper;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * What an origin does about erasures by itself: it lists them, and clears them from Raft's files.
 */
final class ErasureChores {

  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
  private static final Duration DEADLINE = Duration.ofSeconds(5);

  private final BuildSite site;
  private final Consensus consensus;
  private final Disk journal;
  private final Path imported;
  private List<?> seen = mark(Erasures.NONE);
  private int renewalsLeft;
  private volatile boolean discounted;

  /** {@code imported} is where release 0.1 kept its Raft log. */
  ErasureChores(BuildSite site, Consensus consensus, Disk journal, Path imported) {
    this.site = site;
    this.consensus = consensus;
    this.journal = journal;
    this.imported = imported;
  }

  static ListKeeper keeper(BuildSite site, Consensus consensus, Duration retention) {
    return new ListKeeper(
        site,
        consensus::head,
        new ErasureTimes(retention).chore(),
        () -> consensus.sources().stream().flatMap(source -> source.kept().stream()).toList(),
        ids -> consensus.submit(new Proposal.Redact(ids), DEADLINE));
  }

  void start(Chores chores, Duration retention) {
    Duration pace = new ErasureTimes(retention).chore();
    ListKeeper keeper = keeper(site, consensus, retention);
    chores.every(
        LOOK_EVERY,
        "list the erased keys",
        () -> {
          if (consensus.isLeader() && consensus.caughtUp()) {
            keeper.foldIfDue();
          }
        });
    chores.every(LOOK_EVERY, "look for erasures of release 0.2.0", this::discountEarlier);
    chores.every(pace.plus(LOOK_EVERY), "clear erased rows from Raft's files", this::clear);
  }

  private void discountEarlier() {
    if (discounted || !consensus.isLeader() || !consensus.caughtUp()) {
      return;
    }
    long last = consensus.lastChanges().getOrDefault(Stamp.POSITIONS, 0L);
    long before = last;
    if (last > 0 && site.erasures().state().last() > 0) {
      before = EarlierErasures.skip(site.log(), site.catalog().logAfter(), last);
    }
    discounted = before == last;
    if (!discounted) {
      consensus.submit(new Proposal.OnlyErasures(before, last), DEADLINE);
    }
  }

  /** A new list counts too, as set-aside records lose their copies just before it. */
  private static List<?> mark(Erasures erasures) {
    return List.of(erasures.last(), Objects.requireNonNullElse(erasures.list(), ""));
  }

  private void clear() throws IOException {
    if (!consensus.caughtUp()) {
      return;
    }
    Erasures erasures = site.erasures().state();
    if (erasures.any()) {
      Journal.discardDamaged(journal);
      FileTrees.delete(imported);
    }
    if (!mark(erasures).equals(seen)) {
      seen = mark(erasures);
      renewalsLeft = Consensus.RENEWALS_TO_FORGET;
    }
    if (renewalsLeft > 0) {
      renewalsLeft--;
      consensus.renewJournal();
    }
  }
}
