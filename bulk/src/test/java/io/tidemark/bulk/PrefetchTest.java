package io.tidemark.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Fleet.Member;
import io.tidemark.core.Catalog;
import io.tidemark.core.Role;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fleet downloads a rewrite while an origin builds it. */
class PrefetchTest {
  private static final int CHUNKS = 64;
  private static final int STEP = 8;

  private final Fleet fleet = new Fleet(1);
  private final Member origin = fleet.add(Role.ORIGIN, 1, 1).getFirst();
  private final List<Member> relays = fleet.add(Role.RELAY, 2, 1);
  private final List<Member> hosts = fleet.add(Role.SUBSCRIBER, 6, 1);
  private final Fleet.Table table = fleet.table(CHUNKS, 200_000);
  private final Chunks.Writer writer = origin.bulk.write();

  private void build() throws IOException {
    fleet.announce();
    var offered = new ArrayList<ChunkId>();
    for (int from = 0; from < CHUNKS; from += STEP) {
      List<Manifest.Chunk> some = table.manifest().chunks().subList(from, from + STEP);
      for (int i = 0; i < STEP; i++) {
        writer.add(some.get(i), table.chunks().get(from + i));
      }
      offered.add(writer.offer(some));
      fleet.announce(new Catalog.Coming(1, List.copyOf(offered), null));
      fleet.sim.runFor(Duration.ofSeconds(1));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nothingIsLeftToFetchAtTheCommit(boolean hearsOfTheSnapshotFirst) throws IOException {
    build();
    assertThat(hosts).allMatch(host -> host.bulk.bytesReceived() >= table.bytes());
    long before = received();
    writer.finish(table.manifest());
    if (hearsOfTheSnapshotFirst) {
      fleet.announce(new Catalog.Coming(1, List.of(), table.id()));
      fleet.sim.runFor(Duration.ofSeconds(10));
    }
    fleet.announce(table);
    fleet.finish(fleet.load(hosts, table));
    assertThat(received() - before).isLessThan(table.bytes() / 20);
  }

  private long received() {
    return fleet.members.stream().mapToLong(member -> member.bulk.bytesReceived()).sum();
  }

  @Test
  void aRefusedBuildLeavesNoFiles() throws IOException {
    build();
    writer.close();
    fleet.announce();
    fleet.members.forEach(member -> member.bulk.retain("served", Set.of()));
    fleet.sim.runFor(Duration.ofSeconds(90));
    for (Member member : Stream.concat(relays.stream(), hosts.stream()).toList()) {
      assertThat(member.host.disk().list()).isEmpty();
    }
  }
}
