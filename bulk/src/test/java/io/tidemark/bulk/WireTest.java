package io.tidemark.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Fleet.Member;
import io.tidemark.bulk.Fleet.Table;
import io.tidemark.core.FieldWriter;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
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

  private List<Message> samples() {
    var sparse = new BitSet();
    sparse.set(19);
    BitSet dense = BitSet.valueOf(new long[] {0xF7});
    var block = new Message.BlockId(3, 0);
    return List.of(
        new Message.Join(relay.node, table.id(), true, true, Chunks.Fetch.TABLE),
        new Message.Welcome(table.manifest().toBytes(), dense, List.of(relay.node)),
        new Message.Refuse(true, 100, List.of(relay.node)),
        new Message.Have(sparse, true),
        new Message.Lack(3),
        new Message.Ask(dense, Message.Need.HUNGRY, 1000),
        new Message.Offer(sparse, false),
        new Message.Introduce(List.of()),
        new Message.Request(Chunks.Fetch.CATCH_UP, 5, 0, List.of(block)),
        new Message.Block(block, new byte[] {1, 2, 3}, 1, 2),
        new Message.Cancel(3));
  }

  @Test
  void everyMessageSurvivesTheWire() {
    for (Message message : samples()) {
      Message decoded = Wire.decode(Wire.encode(message));
      assertThat(decoded).hasSameClassAs(message);
      assertThat(Wire.encode(decoded)).isEqualTo(Wire.encode(message));
    }
  }

  @Test
  void aLaterReleasesMessageIsPassedOver() {
    assertThat(Wire.decode(FieldWriter.toBytes(out -> out.message(99, to -> to.uint(1, 7)))))
        .isNull();
  }

  @Test
  void aBlocksHeaderAndBytesMakeItsFrame() {
    var id = new Message.BlockId(300, 2);
    for (int length : new int[] {1, 120, 127, 128, Blocks.BYTES}) {
      var bytes = new byte[length];
      fleet.sim.random().nextBytes(bytes);
      assertThat(Wire.blockHeader(id, length).raw(bytes).array())
          .isEqualTo(Wire.encode(new Message.Block(id, bytes, 0, length)));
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
    List<Message> samples = samples();
    for (int round = 0; round < 3000; round++) {
      Link link = network.connect(relay.node.address(), Plane.BULK, deaf);
      var node = new Node("garbler", Role.RELAY, "zone0", "", "");
      link.send(
          Wire.encode(
              new Message.Join(node, table.id(), random.nextBoolean(), false, Chunks.Fetch.TABLE)));
      fleet.sim.runFor(Duration.ofMillis(3));
      for (int i = 0; i < 4; i++) {
        byte[] frame = Wire.encode(samples.get(random.nextInt(samples.size())));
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
