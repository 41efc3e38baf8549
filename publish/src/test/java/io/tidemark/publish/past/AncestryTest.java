package io.tidemark.publish.past;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Past;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.merge.Step;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Version 2 was built at position 10, and stored afresh at 90 before it went live. */
class AncestryTest {
  private final Transfer delta = transfer(1, 10);
  private final Past past =
      Past.NONE
          .with(1, new VersionChain(transfer(0, 0)), 0, 0, 0)
          .with(2, new VersionChain(transfer(0, 90)), 100, 0, 0);

  private static Transfer transfer(long base, long position) {
    return new Transfer(ChunkId.of(("at " + position).getBytes(UTF_8)), base, position, 1);
  }

  private List<Step> fromPosition50(Transfer... deltas) {
    var offered = new Catalog.Version(2, transfer(0, 90), List.of(deltas));
    var catalog = new Catalog(new UUID(1, 1), 1, List.of(), List.of(offered), 2, null, 0, 0);
    return new Ancestry(past.eras(), new VersionHistory(List.of()), catalog, List.of()).from(50);
  }

  @Test
  void itActsWhereItWasBuiltAndSoHidesNothingUnderLaterChanges() {
    assertThat(fromPosition50(delta)).extracting(Step::position).containsExactly(10L, 10L);
    assertThat(fromPosition50(delta).getLast().delta()).isEqualTo(delta);
  }

  @Test
  void withoutItsDeltaItActsAtItsSnapshot() {
    assertThat(fromPosition50()).extracting(Step::position).containsExactly(50L, 90L);
  }
}
