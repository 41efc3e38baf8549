package io.tidemark.stream.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.Slice;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.fleet.Validity;
import io.tidemark.core.version.ChunkId;
import io.tidemark.stream.Fuzz;
import io.tidemark.stream.Heartbeat;
import io.tidemark.stream.Report;
import io.tidemark.stream.log.Codebook;
import io.tidemark.stream.log.Fragment;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessagesTest {
  private static final Node NODE = new Node("sub-1", Role.SUBSCRIBER, "z1", "host:1", "");

  @Test
  void damagedMessagesAreRefusedAsMalformed() {
    RandomGenerator random = Fuzz.random();
    var health =
        new Health(Health.State.LIVE, new UUID(1, 2), 1, 2, 3, 4, false, 5, 6, "why", Health.NONE);
    Fuzz.decoder(
        random,
        Stream.of(
                new Up.Hello(NODE, 20, Selection.of(new Slice(1, 3))),
                new Up.Hello(NODE, 20, Selection.WHOLE, new ChunkId(1, 2, 3, 4)),
                new Up.Pace(5),
                new Up.Ping(1),
                new Up.Follow(2, true),
                new Up.Ask(3),
                new Up.Vouch(3, true, true),
                new Up.Standby(),
                new Up.Heartbeats(
                    List.of(
                        new Heartbeat(
                            1,
                            2,
                            new Report(NODE, 7, 1, 3, NodeInfo.own(null), health, "", 0, false)))),
                new Up.Reports(
                    List.of(
                        new Report(
                            NODE,
                            7,
                            1,
                            2,
                            NodeInfo.own(new Validity(1, 2)),
                            health,
                            "relay-1",
                            0,
                            false))))
            .map(Up::toBytes)
            .toList(),
        Up::fromBytes);
    Fuzz.decoder(
        random,
        Stream.of(
                new Down.Refusal("no", 1),
                new Down.Pong(1, 2),
                new Down.Jump(1, 2),
                new Down.Voucher(1, 2, 3, new ChunkId(4, 5, 6, 7), NODE),
                new Down.Fragmented(Fragment.of(Fuzz.batches(random, 1).getFirst(), 1, 5)),
                new Down.NewCodebook(Codebook.NONE),
                new Down.Part(true, new byte[9]),
                new Down.SameCatalog(),
                new Down.ReportWhole(),
                new Down.NewCatalog(
                    new Catalog(new UUID(1, 2), 3, List.of(NODE), List.of(), 0, null, 0, 0)),
                frame(Fuzz.batches(random, 4)))
            .map(message -> message.toBytes())
            .toList(),
        MessagesTest::read);
  }

  @Test
  void aFrameWithARottenBatchOrAGapIsRefused() {
    List<Batch> batches = Fuzz.batches(Fuzz.random(), 3);
    assertThatThrownBy(() -> read(frame(List.of(batches.get(0), batches.get(2))).toBytes()))
        .hasMessageContaining("do not join up");

    batches.get(1).packed()[10] ^= 1;
    assertThatThrownBy(() -> read(frame(batches).toBytes())).isInstanceOf(MalformedException.class);
  }

  @Test
  void aLaterReleasesMessageIsPassedOver() {
    byte[] later = FieldWriter.toBytes(out -> out.message(99, to -> to.uint(1, 7)));
    assertThat(Up.fromBytes(later)).isNull();
    assertThat(read(later)).isNull();
  }

  private static Down read(byte[] frame) {
    return Down.fromBytes(frame, in -> Codebook.NONE.read(in, Selection.WHOLE, 0));
  }

  private static Down frame(List<Batch> batches) {
    return new Down.Frame(
        1,
        true,
        false,
        true,
        6,
        2,
        3,
        new Tick(4, 5, 6),
        List.of(new StateDigest(1, 2, Digest.ZERO)),
        batches);
  }
}
