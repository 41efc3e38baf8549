package io.tidemark.origin.parts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.core.EpochHistory;
import io.tidemark.core.Node;
import io.tidemark.core.Point;
import io.tidemark.core.Role;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.codec.MissingFeatureException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.tables.SweepStep;
import io.tidemark.origin.tables.TableFigures;
import io.tidemark.origin.writes.FoundRow;
import io.tidemark.origin.writes.WantedRow;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class MessagesTest {
  private static final byte[] KEY = {1, 2};
  private static final Digest DIGEST = new Digest(3, -4);
  private static final ChunkId ID = ChunkId.of(KEY);
  private static final List<WantedRow> WANTED =
      List.of(
          WantedRow.whole(KEY), new WantedRow(KEY, List.of()), new WantedRow(KEY, List.of(KEY)));

  private static final List<Ask> ASKS =
      List.of(
          new Ask.Follow(EpochHistory.of(new Point(5, 6), 7), 8, KEY),
          new Ask.Report(9, List.of(0L, 9L), 7, null),
          new Ask.Report(9, List.of(), 7, new Overview(2, List.of("s1"), Set.of(), Set.of())),
          new Ask.Find(15, 2, true, 3, WANTED),
          new Ask.NextSweep(4095, 5),
          new Ask.Pause(-1, 2, 3),
          new Ask.Reach(1, 2, 3, 4, null),
          new Ask.Reach(1, 2, 3, Ask.Reach.NO_READS, ID),
          new Ask.Read(1, 2, WANTED),
          new Ask.DigestShards(1, 2),
          new Ask.Write(1, List.of(0L, 3L)),
          new Ask.Seal(1, KEY),
          new Ask.End(1));

  private static final List<ServerReply> REPLIES =
      List.of(
          new ServerReply.Hello(
              new Node("s", Role.TABLE_SERVER, "z", "s:1", ""), NodeInfo.own(null)),
          new ServerReply.Done(),
          new ServerReply.Failed("no"),
          new ServerReply.Stands(
              List.of(
                  new PartStatus(
                      3,
                      true,
                      4,
                      Set.of(ID),
                      Set.of(ID),
                      List.of(new TableFigures(1, 2, 3, 4, 5, 6)),
                      Map.of(1L, 0L),
                      List.of(new PartStatus.Vote(1, 4, Collections.nCopies(4, DIGEST))),
                      ID)),
              "full",
              true,
              true),
          new ServerReply.Found(
              List.of(
                  new FoundRow(1, 2, 3, true, KEY),
                  new FoundRow(1, 2, 0, false, new byte[0]),
                  new FoundRow(1, 2, 0, false, null))),
          new ServerReply.Swept(new SweepStep(4096, true)),
          new ServerReply.Paused(1, 2),
          new ServerReply.Reached(DIGEST, -5, null),
          new ServerReply.Reached(DIGEST, 5, DIGEST),
          new ServerReply.ShardsDigested(List.of(DIGEST), 1, 2),
          new ServerReply.Written(
              List.of(new Manifest(null, List.of(new Manifest.Chunk(ID, 1, 2, 0, 256))))),
          new ServerReply.Sealed(ID));

  @Test
  void eachArrivesAsItWasSent() {
    for (Ask ask : ASKS) {
      var sent = new Ask.Sent(1, -2, ask);
      assertThat(Ask.Sent.fromBytes(sent.toBytes())).usingRecursiveComparison().isEqualTo(sent);
    }
    for (ServerReply reply : REPLIES) {
      var sent = new ServerReply.Sent(1, reply);
      assertThat(ServerReply.Sent.fromBytes(sent.toBytes()))
          .usingRecursiveComparison()
          .isEqualTo(sent);
    }
  }

  @Test
  void damagedBytesAreAtWorstMalformed() {
    var random = new Random(1);
    for (int round = 0; round < 500; round++) {
      ASKS.forEach(
          ask -> readDamaged(new Ask.Sent(1, 2, ask).toBytes(), Ask.Sent::fromBytes, random));
      REPLIES.forEach(reply ->
          readDamaged(
              new ServerReply.Sent(1, reply).toBytes(), ServerReply.Sent::fromBytes, random));
    }
  }

  private static void readDamaged(byte[] bytes, Function<byte[], ?> reader, Random random) {
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    byte[] damaged =
        random.nextInt(4) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
    Throwable thrown = catchThrowable(() -> assertThat(reader.apply(damaged)).isNotNull());
    assertThat(
            thrown == null
                || thrown instanceof MalformedException
                || thrown instanceof MissingFeatureException)
        .as("%s", thrown)
        .isTrue();
  }
}
