package io.tidemark.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Fleet.Member;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A delta of 9 MB beside a stream. Times are simulated, so they repeat exactly. */
class SmallDeltaTest {
  @Test
  void itHoldsTheStreamUpLessThanASnapshotOfItsSizeAndComesNearlyAsSoon() {
    var snapshot = new Transfer(2, 0);
    var delta = new Transfer(2, 1);
    assertThat(delta.worstMillis).isLessThan(snapshot.worstMillis / 2);
    assertThat(delta.seconds).isLessThan(snapshot.seconds + 1);
  }

  private static final class Transfer implements Link.Receiver {
    private final Fleet fleet = new Fleet(Long.getLong("seed", 1));
    private final double seconds;
    private double worstMillis;

    Transfer(int count, long base) {
      Member origin = fleet.add(Role.ORIGIN, 1, 1).getFirst();
      Member relay = fleet.add(Role.RELAY, 1, 1).getFirst();
      List<Member> hosts = fleet.add(Role.SUBSCRIBER, count, 1);
      for (Member host : hosts) {
        host.host.env().network().listen(Plane.STREAM, _ -> this);
        var env = relay.host.env();
        Link stream = env.network().connect(host.host.address(), Plane.STREAM, this);
        env.every(
            Duration.ofMillis(10),
            () -> stream.send(new Encoder().i64(fleet.sim.nanos()).toBytes()));
      }
      Fleet.Table rows = fleet.table(36, 260_000);
      var manifest =
          new Manifest(
              new Manifest.Table(new UUID(1, 1), 2, base, 0, 0, Digest.ZERO, 0, 0),
              rows.manifest().chunks());
      var table = new Fleet.Table(ChunkId.of(manifest.toBytes()), manifest, rows.chunks());
      origin.write(table);
      origin.bulk.retain(Bulk.VERSIONS_OWNER, Set.of(table.id()));
      fleet.announce(table);
      seconds = fleet.finish(fleet.load(hosts, table));
      System.out.printf(
          "%d hosts, base %d: %.2f s, worst frame %.1f ms%n", count, base, seconds, worstMillis);
    }

    @Override
    public void onFrame(byte[] frame) {
      worstMillis = Math.max(worstMillis, (fleet.sim.nanos() - new Decoder(frame).i64()) / 1e6);
    }

    @Override
    public void onClose(String reason) {
      throw new AssertionError(reason);
    }
  }
}
