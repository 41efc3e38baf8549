package io.tidemark.origin.placed;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.parts.PartStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a server must have of a part before it is ready, or takes another's place. */
class StoredPartsTest {
  private static final ChunkId LIVE = ChunkId.of(new byte[] {1});
  private static final ChunkId RETIRED = ChunkId.of(new byte[] {2});

  private static PartStatus server(Set<ChunkId> stored, Set<ChunkId> stalled) {
    return new PartStatus(0, true, 0, stored, stalled, List.of(), Map.of(), List.of(), null);
  }

  /** The first of a part's servers that answer. */
  private static boolean hasAll(PartStatus... servers) {
    return servers[0].hasAll(
        Set.of(LIVE, RETIRED), StoredParts.gone(Stream.of(List.of(servers)), Set.of(LIVE)));
  }

  @Test
  void itDoesWithoutARetiredVersionOnceAllHaveSoughtItInVain() {
    PartStatus refilled = server(Set.of(LIVE), Set.of(RETIRED));
    assertThat(hasAll(refilled, refilled)).isTrue();
    assertThat(hasAll(refilled, server(Set.of(LIVE), Set.of()))).isFalse();
    assertThat(hasAll(refilled, server(Set.of(LIVE, RETIRED), Set.of()))).isFalse();
  }

  @Test
  void butNeverWithoutTheLiveOne() {
    PartStatus empty = server(Set.of(), Set.of(LIVE, RETIRED));
    assertThat(hasAll(empty, empty, empty)).isFalse();
  }
}
