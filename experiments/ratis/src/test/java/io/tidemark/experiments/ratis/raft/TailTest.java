package io.tidemark.experiments.ratis.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.net.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.JavaUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies between two members that have no leader. A log is written as its terms, a digit each. */
@Execution(CONCURRENT)
class TailTest {
  @TempDir Path root;
  private final List<RaftMember> members = new ArrayList<>();
  private int entryBytes = 10;
  private String name = "a";

  private List<LogEntryProto> entries(String terms) {
    return IntStream.range(0, terms.length())
        .mapToObj(index -> {
          var entry = LogEntryProto.newBuilder().setTerm(terms.charAt(index) - '0').setIndex(index);
          byte[] data = new byte[entryBytes];
          new Random(entry.getTerm() * 1000 + index).nextBytes(data);
          entry
              .getStateMachineLogEntryBuilder()
              .setClientId(RaftFolder.GROUP.toByteString())
              .setLogData(ByteString.copyFrom(data));
          return entry.build();
        })
        .toList();
  }

  /** A running member. The entries before a bar are in its snapshot, and not in its log. */
  private RaftMember member(String log) throws IOException {
    Address any = Address.ANY_LOOPBACK_PORT;
    var names = Map.of("a", any, "b", any, "c", any);
    Path folder = root.resolve("member" + members.size());
    var settings =
        new RaftSettings(folder, name, names, any, null, 1 << 20, Duration.ofSeconds(30));
    var member = new RaftMember(settings, new IdleMachine(), Runnable::run, () -> EntryId.NONE);
    members.add(member);
    member.open(1);
    List<LogEntryProto> all = entries(log.replace("|", ""));
    int purged = Math.max(0, log.indexOf('|'));
    if (purged > 0) {
      var storage = member.runningDivision().getStateMachine().getStateMachineStorage();
      Snapshots.write(
          (SimpleStateMachineStorage) storage, EntryId.of(all.get(purged - 1)), new byte[0]);
      member.reopen();
    }
    var raftLog = member.runningDivision().getRaftLog();
    raftLog.append(all.subList(purged, all.size())).forEach(stored -> stored.join());
    return member;
  }

  @AfterEach
  void close() throws IOException {
    for (RaftMember member : members) {
      member.close();
    }
  }

  private static byte[] bytes(Consumer<Encoder> message) {
    var out = new Encoder();
    message.accept(out);
    return out.toBytes();
  }

  private static void copy(RaftMember from, RaftMember to) throws IOException {
    from.stop();
    try {
      to.extend(Tail.gather(to.outline(), log -> ask(from, log)).join().orElseThrow());
    } catch (CompletionException e) {
      throw new IOException(e.getCause());
    }
  }

  private static CompletableFuture<Optional<Tail>> ask(RaftMember peer, Outline log) {
    try {
      Tail tail = peer.tailFor(Decoder.whole(bytes(log::encode), Outline::decode));
      return completedFuture(Optional.of(Decoder.whole(bytes(tail::encode), Tail::decode)));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void assertHolds(RaftMember member, String log) throws IOException {
    List<LogEntryProto> all = entries(log.replace("|", ""));
    RaftServer.Division division = member.runningDivision();
    for (LogEntryProto entry : all.subList(Math.max(0, log.indexOf('|')), all.size())) {
      assertThat(division.getRaftLog().get(entry.getIndex())).isEqualTo(entry);
    }
    assertThat(member.standing().last()).isEqualTo(EntryId.of(all.getLast()));
  }

  @ParameterizedTest
  @CsvSource({
    "111, 1, 111",
    "1122, '', 1122",
    "1144, 112233, 1144",
    "1122224, 113, 1122224",
    "2, 111, 2",
    "112|33, 1122, 11233",
    "11244, 112|3, 112|44",
    "112|4, 112|, 112|4"
  })
  void aCopyKeepsWhatIsSharedAndReplacesTheRest(String ahead, String behind, String result)
      throws Exception {
    RaftMember to = member(behind);
    copy(member(ahead), to);

    assertHolds(to, result);
    assertThat(to.standing().term()).isGreaterThanOrEqualTo(to.standing().last().term());
  }

  @ParameterizedTest
  @CsvSource({"11222, 113", "11, 111", "111, 111", "1111|22, 11"})
  void aLogThatIsNoBetterOrWouldLeaveAGapIsNotCopied(String other, String own) throws Exception {
    RaftMember to = member(own);
    RaftMember from = member(other);

    assertThatThrownBy(() -> copy(from, to)).isInstanceOf(IOException.class);
    assertHolds(to, own);
  }

  @Test
  void aLongTailComesInParts() throws Exception {
    entryBytes = 3 << 20;
    RaftMember from = member("11222");
    RaftMember to = member("1");

    copy(from, to);
    assertHolds(to, "112");
    copy(from, to);
    assertHolds(to, "11222");
  }

  @Test
  void partsThatEndInAnOlderTermAreStoredOnlyWithOneThatEndsInALater() throws Exception {
    entryBytes = 3 << 20;
    RaftMember to = member("13");

    copy(member("122224"), to);
    assertHolds(to, "122224");
  }

  @Test
  void aCopyThatTheDiskRefusesFailsAtOnceAndCanBeMadeAgain() throws Exception {
    RaftMember from = member("11222");
    name = "c";
    RaftMember to = member("11");
    Path current = to.runningDivision().getRaftStorage().getStorageDir().getCurrentDir().toPath();
    Path next = current.resolve("log_inprogress_2");
    // A broken link gives an IOException, as a full disk does. It is put there once the copy has
    // read the folder, by Ratis's hook, which names no server for a copy.
    var full = new AtomicBoolean(true);
    CodeInjectionForTesting.put(
        "SegmentedRaftLogWorker.runWorker",
        (server, _, _) -> {
          if (server == null
              && Thread.currentThread().getName().startsWith("c@")
              && full.getAndSet(false)) {
            JavaUtils.callAsUnchecked(
                () -> Files.createSymbolicLink(next, Path.of("missing/file")));
          }
          return true;
        });

    assertThatThrownBy(() -> copy(from, to)).hasRootCauseInstanceOf(NoSuchFileException.class);

    Files.delete(next);
    to.reopen();
    assertHolds(to, "11");
    copy(from, to);
    assertHolds(to, "11222");
  }

  @Test
  void partsOfDifferentLogsAreNotJoined() {
    var parts =
        List.of(
                new Tail(EntryId.NONE, entries("11")),
                new Tail(new EntryId(2, 1), entries("124").subList(2, 3)))
            .iterator();
    var log = new Outline(List.of(new EntryId(3, 0)));

    assertThat(Tail.gather(log, _ -> completedFuture(Optional.of(parts.next()))))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("changed meanwhile");
  }

  @Test
  void aTailThatTheLogHasOvertakenMeanwhileIsRefused() throws Exception {
    RaftMember from = member("122");
    RaftMember to = member("1");
    assertThat(from.tailFor(to.outline())).as("from a member that can stand itself").isNull();
    from.stop();
    Tail late = from.tailFor(to.outline());
    copy(member("13"), to);

    assertThatThrownBy(() -> to.extend(late)).hasMessageContaining("do not continue this log");
    assertHolds(to, "13");
  }

  @Test
  void damagedMessagesAreReadOrRefusedAsMalformed() {
    var random = new Random(1);
    byte[] tail = bytes(new Tail(EntryId.NONE, entries("1122"))::encode);
    byte[] outline = bytes(new Outline(List.of(new EntryId(1, 1), new EntryId(2, 3)))::encode);
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] whole = round % 2 == 0 ? tail : outline;
      byte[] damaged = Arrays.copyOf(whole, whole.length - random.nextInt(2));
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        var _ = Decoder.whole(damaged, round % 2 == 0 ? Tail::decode : Outline::decode);
      } catch (MalformedException e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(10_000, 19_999);
  }
}
