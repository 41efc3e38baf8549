package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Copy;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Span;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class UnnotedOwnChangesTest {
  @Test
  void aStandbyWithRecordsOfItsOwnDoesNotSeemUnusedAfterAnOldSnapshot() {
    var used =
        new RestorePoint(
            Copy.SEED, new UUID(1, 2), 5, 1, true, 0, 0, List.of(), true, EpochHistory.NONE);
    byte[] old = FieldWriter.toBytes(out -> used.write(out, /* strict= */ false));
    RestorePoint read = RestorePoint.read(FieldReader.of(old));
    var sources = new Sources();
    sources.coverage("copied").copyPassed(0, 9);
    assertThat(StandbyState.of(read, sources, new Feeds(), new Handover(), List.of()).hasOwnData())
        .isFalse();

    sources.coverage("fed").readHere(new Span(0, 0));
    assertThat(StandbyState.of(read, sources, new Feeds(), new Handover(), List.of()).hasOwnData())
        .isTrue();
  }
}
