package io.tidemark.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.version.ChunkId;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManifestSourcesTest {
  private static Node node(String name, Role role, String region) {
    return new Node(name, role, region, "z", name + ":7400", "");
  }

  @ParameterizedTest
  @CsvSource({"east, e", "west, w", "south, e w"})
  void aTableMovesToAServerFromItsOwnRegionIfThatHasAnOrigin(String region, String first) {
    List<Node> tree = List.of(node("e", Role.ORIGIN, "east"), node("w", Role.ORIGIN, "west"));
    List<ManifestSources.Source> sources =
        ManifestSources.of(
            node("s", Role.TABLE_SERVER, region), ChunkId.of(new byte[1]), tree, List.of());

    assertThat(sources).hasSize(2);
    assertThat(sources)
        .filteredOn(source -> source.handicap() == 0)
        .extracting(source -> source.node().name())
        .containsExactlyInAnyOrder(first.split(" "));
  }
}
