package io.tidemark.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Fleet.Member;
import io.tidemark.bulk.Fleet.Table;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class WireTest {
  private final Fleet fleet = new Fleet(Long.getLong("seed", 1));
  private final Member relay = fleet.add(Role.RELAY, 1, 1).getFirst();
  private final Table table = fleet.table(20, 1000);

  private List<BulkMessage> samples() {
    var sparse = new BitSet();
    sparse.set(19);
    BitSet dense = BitSet.valueOf(new long[] {0xF7});
    var block = new BulkMessage.BlockId(3, 0);
    return List.of(
        new BulkMessage.Join(relay.node, table.id(), true, true, Chunks.Fetch.TABLE),
        new BulkMessage.Welcome(table.manifest().toBytes(), dense, List.of(relay.node)),
        new BulkMessage.Refuse(true, 100, List.of(relay.node)),
        new BulkMessage.Have(sparse, true),
        new BulkMessage.Lack(3),
        new BulkMessage.Ask(dense, BulkMessage.Need.HUNGRY, 1000),
        new BulkMessage.Offer(sparse, false),
        new BulkMessage.Introduce(List.of()),
        new BulkMessage.Request(Chunks.Fetch.CATCH_UP, 5, 0, List.of(block)),
        new BulkMessage.Block(block, new byte[] {1, 2, 3}, 1, 2),
        new BulkMessage.Cancel(3));
  }

  @Test
  void everyMessageSurvivesTheWire() {
    for (BulkMessage message : samples()) {
      BulkMessage decoded = BulkWire.decode(BulkWire.encode(message));
      assertThat(decoded).hasSameClassAs(message);
      assertThat(BulkWire.encode(decoded)).isEqualTo(BulkWire.encode(message));
    }
  }

  @Test
  void aLaterReleasesMessageIsPassedOver() {
    assertThat(BulkWire.decode(FieldWriter.toBytes(out -> out.message(99, to -> to.uint(1, 7)))))
        .isNull();
  }

  @Test
  void aBlocksHeaderAndBytesMakeItsFrame() {
    var id = new BulkMessage.BlockId(300, 2);
    for (int length : new int[] {1, 120, 127, 128, Blocks.BYTES}) {
      var bytes = new byte[length];
      fleet.sim.random().nextBytes(bytes);
      assertThat(BulkWire.blockHeader(id, length).raw(bytes).array())
          .isEqualTo(BulkWire.encode(new BulkMessage.Block(id, bytes, 0, length)));
    }
  }

  @Test
  void garbledAndMisplacedMessagesCostOnlyTheirOwnConnection() {
    relay.write(table);
    fleet.announce(table);
    RandomGenerator random = fleet.sim.random();
    Network network = fleet.sim.host("garbler").env().network();
    var deaf =
        new Link.Receiver() {
          @Override
          public void onFrame(byte[] frame) {}

          @Override
          public void onClose(String reason) {}
        };
    List<BulkMessage> samples = samples();
    for (int round = 0; round < 3000; round++) {
      Link link = network.connect(relay.node.address(), Plane.BULK, deaf);
      var node = new Node("garbler", Role.RELAY, "zone0", "", "");
      link.send(
          BulkWire.encode(
              new BulkMessage.Join(
                  node, table.id(), random.nextBoolean(), false, Chunks.Fetch.TABLE)));
      fleet.sim.runFor(Duration.ofMillis(3));
      for (int i = 0; i < 4; i++) {
        byte[] frame = BulkWire.encode(samples.get(random.nextInt(samples.size())));
        frame[random.nextInt(frame.length)] ^= (byte) (random.nextBoolean() ? random.nextInt() : 0);
        link.send(
            Arrays.copyOf(
                frame, random.nextInt(8) == 0 ? random.nextInt(frame.length + 4) : frame.length));
      }
      fleet.sim.runFor(Duration.ofMillis(3));
      link.close();
    }
    assertThat(fleet.finish(fleet.subscriber().load(table))).isLessThan(1);
  }
}
