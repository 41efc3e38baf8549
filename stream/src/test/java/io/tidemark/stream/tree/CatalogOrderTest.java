package io.tidemark.stream.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog;
import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.fleet.Invitation;
import io.tidemark.core.version.ChunkId;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The origins were upgraded on copies that had version 1 and 10 changes. */
class CatalogOrderTest {
  private static final Catalog UPGRADED =
      released(5, 1).at(EpochHistory.NONE.begin(new Epoch(1, 50, 10)), Invitation.NONE);

  private static Catalog released(long revision, long version) {
    var snapshot = new Catalog.Transfer(new ChunkId(1, 2, 3, 4), 0, 0, 1);
    var versions = List.of(new Catalog.Version(version, snapshot, List.of()));
    return new Catalog(new UUID(0, 1), revision, List.of(), versions, version, null, 0, 0);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, false", "1, 10, false", "1, 11, true", "2, 10, true"})
  void eitherSideSeesThatAnEarlierReleasesDiskHasWhatWasLost(
      long version, long head, boolean lost) {
    assertThat(CatalogOrder.haveForked(UPGRADED, 20, released(9, version), head)).isEqualTo(lost);
    assertThat(CatalogOrder.haveForked(released(9, version), head, UPGRADED, 20)).isEqualTo(lost);
  }

  @Test
  void anEarlierReleasesCatalogIsEarlierWhateverItsRevision() {
    assertThat(CatalogOrder.isLater(released(9, 1), UPGRADED)).isFalse();
    assertThat(CatalogOrder.isLater(UPGRADED, released(9, 1))).isTrue();
  }
}
