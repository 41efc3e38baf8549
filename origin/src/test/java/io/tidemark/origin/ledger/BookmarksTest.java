package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite.Follows;
import io.tidemark.api.write.Erased;
import io.tidemark.api.write.EvictedNames;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Cursors;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BookmarksTest {
  private static final Receipt RECEIPT = new Receipt(7, 2, List.of());
  private static final String LOAD = "1 1 input 5 7";

  private Bookmarks bookmarks = new Bookmarks();

  private Bookmark read(String name) {
    var answer =
        (Outcome.Answered) bookmarks.settle(new IdempotencyKey.Marked(name, 0, "", 0, null), 0);
    return Decoder.whole(answer.answer(), Bookmark::decode);
  }

  private IdempotencyKey.Marked move(String name, String note) {
    var claim = next(name, note);
    assertThat(bookmarks.settle(claim, 0)).isNull();
    bookmarks.move(claim, RECEIPT, true);
    return claim;
  }

  private IdempotencyKey.Marked next(String name, String note) {
    Bookmark now = read(name);
    return new IdempotencyKey.Marked(
        name, now.seq() + 1, note, 1, Follows.of(now.note()), Erased.ASK, true);
  }

  @Test
  void aCopyOfTheOldPlaceInTheMiddleOfAHandoverIsNoFork() {
    var old = new Cursors.Bookmark("follow/f", 1, "3");
    bookmarks.copy(old, true);
    move("follow/f", "5");
    bookmarks.move(
        new IdempotencyKey.Marked("follow/f", read("feed").seq() + 1, "5", 2, Follows.HANDOVER),
        new Receipt(9, 0, List.of()),
        true);
    bookmarks.copy(old, true);

    var handed = new Cursors.Bookmark("follow/f", 2, "5");
    assertThat(settleCopy(handed)).isNull();
    bookmarks.copy(handed, true);
    move("follow/f", "6");
    assertThat(settleCopy(new Cursors.Bookmark("follow/f", 3, "6")))
        .isInstanceOf(Outcome.Refused.class);
  }

  private @Nullable Outcome settleCopy(Cursors.Bookmark there) {
    var own = new IdempotencyKey.Offsets("own", 0, 0, 0, "");
    return bookmarks.settle(
        new IdempotencyKey.Copied(own, List.of(), List.of(there), false, null, 0), true);
  }

  @Test
  void aFirstWriteIsRefusedOnceAnotherRunHasBegun() {
    IdempotencyKey.Marked early = next("load", "10");
    move("other", "1");
    IdempotencyKey.Marked late = next("load", "10");
    bookmarks.move(early, RECEIPT, true);

    assertThat(late.seq()).isEqualTo(read("load").seq() + 1);
    assertThat(bookmarks.settle(late, 0)).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void aWriteThatFollowsANoteWhichARestoreLostIsRefused() {
    move("feed", "100");
    IdempotencyKey.Marked following = next("feed", "101");
    bookmarks = new Bookmarks();
    move("other", "1");

    assertThat(bookmarks.settle(following, 0)).isInstanceOf(Outcome.Answered.class);
    assertThat(read("feed").forgotten()).isZero();
  }

  @Test
  void aClaimOfTheFormerReleaseKeepsItsRule() {
    byte[] old = new Encoder().u8(50).string("a").varint(1).string("10").i64(7).toBytes();
    var claim = (IdempotencyKey.Marked) Decoder.whole(old, PositionalIdempotencyKey::decode);

    assertThat(claim).isEqualTo(new IdempotencyKey.Marked("a", 1, "10", 7, null, Erased.ASK));
    assertThat(bookmarks.settle(claim, 0)).isNull();
  }

  private void restart() {
    bookmarks = Bookmarks.read(FieldReader.of(FieldWriter.toBytes(bookmarks::write)));
  }

  @Test
  void aRetryGetsItsReceiptAndAnotherSenderIsToldThePlace() {
    IdempotencyKey.Marked claim = move("a", "10");
    restart();

    assertThat(bookmarks.settle(claim, 0)).isEqualTo(new Outcome.Saved(RECEIPT));
    assertThat(
            bookmarks.settle(
                new IdempotencyKey.Marked("a", claim.seq(), "10", 2, claim.follows()), 0))
        .isInstanceOf(Outcome.Answered.class);
    assertThat(read("a"))
        .isEqualTo(new Bookmark(claim.seq(), "10", 0, false, false, false, false, false));
  }

  @Test
  void finishedRunsPushOutNoUnfinishedOneAndALateRetryOfAForgottenOneSavesNothing() {
    move("unfinished", "10");
    IdempotencyKey.Marked late = move("old", "5");
    move("old", Bookmark.FINISHED);
    for (int run = 0; run < Bookmarks.FINISHED_CAP; run++) {
      move("run-" + run, Bookmark.FINISHED);
    }
    restart();

    assertThat(read("old").note()).isNull();
    assertThat(bookmarks.settle(late, 0)).isInstanceOf(Outcome.Answered.class);
    assertThat(read("unfinished").note()).isEqualTo("10");
    move("old", "5");
  }

  @Test
  void theUnfinishedOnesSeedAnotherCluster() {
    IdempotencyKey.Marked claim = move("a", "10");
    move("b", Bookmark.FINISHED);
    List<Cursors.Bookmark> cursors = bookmarks.cursors();
    bookmarks = new Bookmarks();
    cursors.forEach(each -> bookmarks.seed(each, true));

    assertThat(read("a"))
        .isEqualTo(new Bookmark(claim.seq(), "10", 0, true, false, false, false, false));
    assertThat(read("b").note()).isNull();
  }

  @Test
  void finishedLoadsPushOutOnlyTheOldestOfThemAlsoAfterARestore() {
    move("follow/idle", "10");
    move("load/unfinished", "5");
    move("load/oldest", "5" + Bookmark.LOADED);
    move("load/second", "5" + Bookmark.LOADED);
    for (int load = 2; load < Bookmarks.LOADED_CAP; load++) {
      move("load/" + load, "5" + Bookmark.LOADED);
    }
    restart();
    move("load/newer", "5" + Bookmark.LOADED);
    assertThat(read("load/oldest").note()).isNull();

    List<Cursors.Bookmark> backup = bookmarks.cursors();
    bookmarks = new Bookmarks();
    backup.forEach(each -> bookmarks.seed(each, true));
    move("load/newest", "5" + Bookmark.LOADED);
    assertThat(bookmarks.cursors())
        .extracting(Cursors.Bookmark::name)
        .hasSize(Bookmarks.LOADED_CAP + 2)
        .contains("follow/idle", "load/unfinished")
        .doesNotContain("load/second");
  }

  @Test
  void aLoadThatWasForgottenIsToldFromANewOne() {
    for (int load = 0; load < Bookmarks.LOADED_CAP + 1000; load++) {
      move("load/" + load, LOAD + Bookmark.LOADED);
    }
    restart();
    for (int load = 0; load < 1000; load++) {
      assertThat(read("load/" + load).note()).isNull();
      assertThat(isEvicted("load/" + load)).isTrue();
      assertThat(isEvicted("load/new-" + load)).isFalse();
    }
  }

  @Test
  void soIsAnUnfinishedOneAndItsHashPushesNothingOut() {
    move("load/first", LOAD);
    for (int file = 0; file < Bookmarks.UNFINISHED_CAP; file++) {
      move("follow/" + file, "10");
    }
    restart();
    move("follow/1", "11");
    assertThat(read("follow/0").note()).isEqualTo("10");

    for (int file = 0; file <= Bookmarks.UNFINISHED_CAP; file++) {
      move("follow/later-" + file, "10");
    }
    assertThat(isEvicted("load/first")).isTrue();
  }

  @Test
  void aCopyAddsToTheNamesThatWereEvictedHere() {
    String bucket = EvictedNames.bucketOf("load/a");
    bookmarks.seed(new Cursors.Bookmark(bucket, 9, "others"), true);
    bookmarks.copy(new Cursors.Bookmark(bucket, 1, EvictedNames.of("load/a").toNote()), true);

    assertThat(isEvicted("load/a")).isTrue();
    assertThat(read(bucket).note()).startsWith("others");
  }

  @Test
  void besideTheFormerReleaseNoHashIsAdded() {
    for (int load = 0; load <= Bookmarks.LOADED_CAP; load++) {
      bookmarks.move(next("load/" + load, LOAD + Bookmark.LOADED), RECEIPT, false);
    }
    assertThat(bookmarks.all()).hasSize(Bookmarks.LOADED_CAP);
  }

  @Test
  void loadsDoNotPushOutThePointerToAFollower() {
    move("load/followed", "follow/f" + Bookmark.LOADED);
    move("load/path", "load/0" + Bookmark.LOADED);
    for (int load = 0; load < Bookmarks.LOADED_CAP; load++) {
      move("load/" + load, LOAD + Bookmark.LOADED);
    }
    assertThat(read("load/followed").note()).isNotNull();
    assertThat(isEvicted("load/path")).isTrue();
  }

  @Test
  void pointersToFollowersLeaveRoomForLoads() {
    followManyFiles();
    move("load/first", LOAD + Bookmark.LOADED);
    move("load/second", LOAD + Bookmark.LOADED);
    assertThat(read("load/first").note()).isNotNull();
  }

  @Test
  void aFollowerIsFoundAfterThousandsOfOthersHaveStarted() {
    bookmarks.hashEveryEviction();
    move("follow/f", "10");
    move("load/followed", "follow/f" + Bookmark.LOADED);
    followManyFiles();
    assertThat(read("load/followed").note() != null || isEvicted("load/followed")).isTrue();
  }

  @Test
  void anEvictedPointerNamesOnlyItsLastFollower() {
    bookmarks.hashEveryEviction();
    String pointer = "load/followed";
    List<String> followers = List.of("follow/a", "follow/b");
    int loads = 0;
    for (int turn : List.of(0, 0, 1, 0)) {
      move(pointer, followers.get(turn) + Bookmark.LOADED);
      bookmarks = withOnly(pointer);
      while (read(pointer).note() != null) {
        move("load/" + loads++, "follow/other" + Bookmark.LOADED);
      }
      var bucket = EvictedNames.parse(read(EvictedNames.bucketOf(pointer)).note());
      assertThat(followers)
          .filteredOn(each -> bucket.lastLedTo(pointer, each))
          .containsExactly(followers.get(turn));
    }
  }

  /** The hashes, and that bookmark as the idlest of all. */
  private Bookmarks withOnly(String name) {
    var next = new Bookmarks();
    next.hashEveryEviction();
    bookmarks.cursors().stream()
        .filter(each -> each.name().equals(name) || EvictedNames.isBucket(each.name()))
        .forEach(each -> next.seed(each, true));
    return next;
  }

  @Test
  void aRestoredTableLeavesHashesBeforeItsFleetHasTheFeature() {
    var pointers =
        IntStream.rangeClosed(0, Bookmarks.LOADED_CAP)
            .mapToObj(i -> new Cursors.Bookmark("load/" + i, i + 1, "follow/f" + Bookmark.LOADED))
            .toList();
    var site = new TestLedger();
    site.apply(new Proposal.AllowHeldTime());
    site.apply(
        new Proposal.StartRestore(
            "r", UUID.randomUUID(), new Cursors(0, List.of(), List.of(), pointers)));
    assertThat(site.ledger.cursors(1).bookmarks())
        .anyMatch(each -> each.name().equals(EvictedNames.bucketOf("load/0")));
  }

  @Test
  void entriesFromBeforeThatRuleLeaveNoHashOfAPointer() {
    move("load/followed", "follow/f" + Bookmark.LOADED);
    followManyFiles();
    assertThat(bookmarks.all()).hasSize(Bookmarks.LOADED_CAP);
  }

  @Test
  void followersAndLoadsWithNoNameLeaveHashesToo() {
    bookmarks.hashEveryEviction();
    for (int i = 0; i <= Math.max(Bookmarks.UNFINISHED_CAP, Bookmarks.FINISHED_CAP); i++) {
      move("follow/" + i, "10");
      move("unnamed/" + i, Bookmark.FINISHED);
    }
    assertThat(List.of("follow/0", "unnamed/0")).allMatch(this::isEvicted);
    assertThat(read("load/new").afterUnhashed()).isFalse();
  }

  @Test
  void aTableThatHashedEachEvictionHasNoDoubtAlsoAfterARestore() {
    bookmarks.hashEveryEviction();
    fillWithLoads();
    assertThat(read("load/new").afterUnhashed()).isFalse();
    move("load/new", LOAD + Bookmark.LOADED);
    restore();
    assertThat(read("load/newer").afterUnhashed()).isFalse();
  }

  @Test
  void oneThatMayHaveEvictedEarlierDoubtsNewNamesUntilItIsTrusted() {
    fillWithLoads();
    assertThat(read("load/new").afterUnhashed()).isTrue();
    assertThat(read("load/new").unhashedEnded()).isFalse();
    restore();
    bookmarks.hashEveryEviction();
    assertThat(read("load/new").unhashedEnded()).isTrue();
    move("load/new", LOAD + Bookmark.LOADED);
    assertThat(read("load/new").afterUnhashed()).isFalse();
    assertThat(read("load/newer").afterUnhashed()).isTrue();

    move(EvictedNames.TRUSTED, EvictedNames.of(EvictedNames.TRUSTED).toNote());
    restore();
    assertThat(read("load/newer").afterUnhashed()).isFalse();
  }

  @Test
  void anEarlierWriteMayUseNewNamesOnlyUntilOneIsEvicted() {
    bookmarks.hashEveryEviction();
    assertThat(settleEarlier("load/new", LOAD)).isNull();
    move("follow/running", "10");
    fillWithLoads();

    assertThat(settleEarlier("load/new", LOAD)).isInstanceOf(Outcome.Refused.class);
    assertThat(settleEarlier("follow/new", "10")).isInstanceOf(Outcome.Refused.class);
    assertThat(settleEarlier("follow/running", "11")).isNull();
    assertThat(settleEarlier("load/7", LOAD)).isNull();
    restart();
    assertThat(settleEarlier("load/new", LOAD)).as("an entry from before that rule").isNull();
  }

  private @Nullable Outcome settleEarlier(String name, String note) {
    IdempotencyKey.Marked claim = next(name, note);
    return bookmarks.settle(claim.following(claim.follows()), 0);
  }

  private void fillWithLoads() {
    for (int load = 0; load < Bookmarks.LOADED_CAP; load++) {
      move("load/" + load, LOAD + Bookmark.LOADED);
    }
  }

  private void restore() {
    List<Cursors.Bookmark> backup = bookmarks.cursors();
    bookmarks = new Bookmarks();
    backup.forEach(each -> bookmarks.seed(each, true));
  }

  private void followManyFiles() {
    for (int file = 0; file < Bookmarks.LOADED_CAP; file++) {
      move("load/" + file, "follow/" + file + Bookmark.LOADED);
    }
  }

  private boolean isEvicted(String load) {
    return EvictedNames.parse(read(EvictedNames.bucketOf(load)).note()).contains(load);
  }
}
