package io.tidemark.origin.parts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.digest.Digest;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.control.Hold;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FailedBuildsTest {
  private static final ChunkId BUILD = new ChunkId(1, 0, 0, 0);
  private static final Map<ChunkId, Manifest.Table> STORED =
      Map.of(BUILD, new Manifest.Table(new UUID(0, 1), 1, 0, 9, 0, Digest.ZERO, 0, 0));
  private static final Control CARRYING =
      Control.ofVersions(
          Control.EMPTY.history(),
          List.of(new Hold("copy-1", Hold.Kind.REPLICATION, 9, 0, null, List.of(BUILD), 0, 0)),
          Erasures.NONE);

  private final FailedBuilds failed = new FailedBuilds();

  @Test
  void aBuildGoesOnceItsHoldHasEndedWithItsNumberFree() {
    assertThat(failed.among(STORED, CARRYING)).isEmpty();
    assertThat(failed.among(STORED, Control.EMPTY)).containsExactly(BUILD);
    assertThat(failed.among(STORED, CARRYING)).isEmpty();
  }

  @Test
  void oneThatWasNeverSeenOnItsWayStays() {
    assertThat(failed.among(STORED, Control.EMPTY)).isEmpty();
  }
}
