package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.Restriction;
import io.tidemark.core.Write;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom a block or a freeze stops, as the ledger judges it. */
class BlocksTest {
  private static final Write DELETE = Write.of(List.of(Change.delete("k")));
  private static final Write ERASE = Write.of(List.of(Change.erase("gone")));
  private static final List<String> RELEASE_5 =
      List.of(Features.TABLES, Features.STRICT_RULES, Features.RELEASE_5);

  private List<Restriction> standing = List.of();
  private final TestLedger site = site();

  private TestLedger site() {
    var made =
        new TestLedger() {
          @Override
          public List<Restriction> restrictions() {
            return standing;
          }
        };
    made.featuresOn = Features.supported();
    return made;
  }

  private void block(String name) {
    standing = List.of(new Restriction(Restriction.Kind.WRITER, name, 0, 0, 0, ""));
  }

  private static Proposal.Save save(IdempotencyKey claim, boolean separate, Write... parts) {
    return new Proposal.Save(claim, List.of(parts), separate, List.of());
  }

  private static Proposal.Save record(String source, long offset) {
    return save(
        new IdempotencyKey.Offsets(source, offset - 1, offset, 0, ""),
        false,
        new Write(DELETE.changes(), source, List.of(offset)));
  }

  private void feedAndRetire(String retired) {
    site.apply(new Proposal.Proof("tags", List.of("tags-0", "tags-1"), Moment.NONE));
    site.apply(record("tags-0", 0), record("tags-1", 0));
    site.apply(new Proposal.Retire(retired));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tags", "tags-0"})
  void aFeedsNameCoversItsRetiredSources(String retired) {
    feedAndRetire(retired);
    TestLedger restarted = site();
    restarted.ledger.restore(site.ledger.snapshot());
    block("tags");

    for (TestLedger each : List.of(site, restarted)) {
      assertThat(each.ledger.sourcesOfFeed("tags")).containsExactly("tags-0", "tags-1");
      assertThat(each.refusal(record("tags-0", 1))).isEqualTo(Reason.WRITER_BLOCKED);
      assertThat(each.refusal(record("other", 0))).isNull();
    }
  }

  @Test
  void soItDoesAfterARestore() {
    feedAndRetire("tags");
    TestLedger restored = site();
    restored.apply(new Proposal.StartRestore("backup", TestLedger.LOG, site.ledger.cursors(1)));
    restored.apply(new Proposal.FinishRestore("backup"));
    block("tags");

    assertThat(restored.ledger.feeds()).isEmpty();
    assertThat(restored.refusal(record("tags-0", 1))).isEqualTo(Reason.WRITER_BLOCKED);
  }

  @Test
  void aSourceThatHasJoinedAnotherFeedIsFree() {
    feedAndRetire("tags");
    site.apply(new Proposal.Proof("mended", List.of("tags-0"), Moment.NONE));
    block("tags");

    assertThat(site.refusal(record("tags-0", 1))).isNull();
  }

  private static Proposal.Save line(String bookmark) {
    var follows = BookmarkedWrite.Follows.of(null);
    return save(new IdempotencyKey.Marked(bookmark, 1, "place", 1, follows), false, DELETE);
  }

  @Test
  void aFollowedFilesFeedStandsForItsFollowerUnderAnyName() {
    block("feed.jsonl@1b09da4b");

    assertThat(site.refusal(line("follow/00001b09da4b"))).isEqualTo(Reason.WRITER_BLOCKED);
    assertThat(site.refusal(line("follow/11111b09da4b").by("etl")))
        .isEqualTo(Reason.WRITER_BLOCKED);
    assertThat(site.refusal(line("follow/000000000000"))).isNull();
  }

  private Proposal.Save mixedUnderAFreeze() {
    standing = List.of(new Restriction(Restriction.Kind.WRITES, "", 0, 0, 0, ""));
    return save(new IdempotencyKey.Numbered("shared", 1, 1), true, DELETE, ERASE, DELETE);
  }

  @Test
  void aFreezeThatMeetsARequestOnItsWaySparesItsLoneErasures() {
    Proposal.Save mixed = mixedUnderAFreeze();
    assertThat(site.ledger.keptRefusal(mixed)).isNull();

    Outcome first = site.apply(mixed).getFirst();
    assertThat(first)
        .isInstanceOfSatisfying(
            Outcome.Saved.class,
            saved -> {
              assertThat(saved.receipt().count()).isOne();
              assertThat(saved.receipt().faults()).map(fault -> fault.part()).containsExactly(0, 2);
            });
    standing = List.of();
    assertThat(site.apply(mixed)).as("a retry").containsExactly(first);
  }

  @Test
  void entriesFromBeforeTheFeatureApplyAsTheyDid() {
    site.featuresOn = RELEASE_5;
    feedAndRetire("tags");
    assertThat(site.ledger.sourcesOfFeed("tags")).isEmpty();
    assertThat(site.refusal(mixedUnderAFreeze())).isEqualTo(Reason.TABLE_FROZEN);

    block("feed.jsonl@1b09da4b");
    assertThat(site.ledger.keptRefusal(line("follow/00001b09da4b"))).isNotNull();
    assertThat(site.refusal(line("follow/00001b09da4b"))).isNull();
  }
}
