package io.tidemark.origin.placed;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.origin.control.Builder;
import io.tidemark.origin.control.Placement;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DivisionTest {
  private static Node server(int number) {
    return new Node("s" + number, Role.TABLE_SERVER, "", "", "", "", Slice.WHOLE);
  }

  @ParameterizedTest
  @CsvSource({"3, 22", "4, 16", "12, 6", "16, 4", "24, 3", "48, 2"})
  void eachGroupHasOneBuilderAndTheBusiestAsFewAsCanBe(int servers, int most) {
    List<List<Node>> able =
        IntStream.range(0, Placement.PARTS)
            .mapToObj(part ->
                IntStream.range(0, Placement.COPIES)
                    .mapToObj(copy -> server((3 * part + copy) % servers))
                    .toList())
            .toList();
    List<Builder> builders = Division.among(able);

    assertThat(builders.stream().flatMap(each -> each.groups().numbers().stream()))
        .containsExactlyElementsOf(Groups.ALL.numbers());
    assertThat(builders.stream().map(Builder::server).distinct()).hasSize(servers);
    assertThat(builders)
        .allMatch(each ->
            able.get(each.part()).contains(each.server())
                && Placement.groupsOf(each.part()).hasAll(each.groups()));
    assertThat(
            Collections.max(
                builders.stream()
                    .collect(
                        Collectors.groupingBy(
                            Builder::server, Collectors.summingInt(each -> each.groups().size())))
                    .values()))
        .isEqualTo(most);
  }
}
