package io.tidemark.stream.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.stream.Fuzz;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CandidatesTest {
  @Test
  void relaysWithDifferentCatalogsCannotFormALoop() {
    RandomGenerator random = Fuzz.random();
    List<Node> relays = relays(60);
    var parents = new HashMap<Node, Set<Node>>();
    for (Node relay : relays) {
      Candidates candidates =
          Candidates.of(
              relay, catalog(relays.stream().filter(_ -> random.nextInt(4) > 0).toList()));
      parents.put(
          relay, candidates.tiers().stream().flatMap(List::stream).collect(Collectors.toSet()));
    }

    // Without a loop, taking away the relays that have no parent left ends with none.
    while (!parents.isEmpty()) {
      Set<Node> left = Set.copyOf(parents.keySet());
      assertThat(parents.values().removeIf(above -> Collections.disjoint(above, left))).isTrue();
    }
  }

  @Test
  void subscribersSpreadEvenlyInTheirZoneWithAStandbyInAnother() {
    Catalog catalog = catalog(relays(12));
    var children = new HashMap<Node, Integer>();
    for (int i = 0; i < 6000; i++) {
      var self = new Node("sub-" + i, Role.SUBSCRIBER, "z" + i % 3, "", "");
      List<Node> parents =
          Candidates.firstAndStandbys(Candidates.of(self, catalog).tiers().getFirst());
      Node primary = parents.getFirst();
      assertThat(primary.zone()).isEqualTo(self.zone());
      assertThat(parents.get(1).zone()).isNotEqualTo(self.zone());
      children.merge(primary, 1, Integer::sum);
    }
    assertThat(children.values()).hasSize(12).allMatch(count -> count > 420 && count < 580);
  }

  @Test
  void feedersGrowWithTheRelaysSoThatNoneSendsManyMoreCopies() {
    List<Node> relays = relays(600);
    Catalog catalog = catalog(relays);
    var copies = new HashMap<Node, Integer>();
    for (Node relay : relays) {
      List<List<Node>> tiers = Candidates.of(relay, catalog).tiers();
      if (!tiers.isEmpty()) {
        Candidates.firstAndStandbys(tiers.getFirst())
            .forEach(it -> copies.merge(it, 1, Integer::sum));
      }
    }
    assertThat(copies.values())
        .as("six feeders would send 300 each")
        .allMatch(count -> count < 130);
  }

  private static List<Node> relays(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Node("relay-" + i, Role.RELAY, "z" + i % 3, "host" + i + ":1", ""))
        .toList();
  }

  private static Catalog catalog(List<Node> nodes) {
    return new Catalog(new UUID(0, 1), 1, nodes, List.of(), 0, null, 0, 0);
  }
}
