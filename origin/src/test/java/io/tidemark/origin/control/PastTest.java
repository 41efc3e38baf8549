package io.tidemark.origin.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the origins keep of a table that gets a fresh snapshot and a small build every hour. */
class PastTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final long GIGABYTE = 1 << 30;

  private Past past = Past.NONE;
  private long version;

  private static Transfer link(long base, long hour, long bytes) {
    return new Transfer(ChunkId.of((base + " " + hour).getBytes(UTF_8)), base, 100 * hour, bytes);
  }

  private void keep(VersionChain chain, long hour, Duration retention, Erasures erasures) {
    past =
        past.with(version, chain, 100 * hour, hour * HOUR, hour * HOUR)
            .trimmed(hour * HOUR, retention, erasures);
    assertThat(past.trimmed(hour * HOUR, retention, erasures)).isEqualTo(past);
  }

  private void pass(long hour, Duration retention, Erasures erasures) {
    var fresh = new VersionChain(link(0, hour, GIGABYTE));
    keep(fresh, hour, retention, erasures);
    keep(fresh.plus(link(version++, hour, 1000)), hour, retention, erasures);
  }

  private long snapshots() {
    return past.eras().stream().map(era -> era.chain().snapshot()).distinct().count();
  }

  @Test
  void aWholeDayIsReadFromAFewSnapshotsWithinTheRetainedLog() {
    version = 1;
    for (long hour = 0; hour < 100; hour++) {
      pass(hour, Duration.ofDays(2), Erasures.NONE);

      assertThat(past.eras().getFirst().unixMillis())
          .isLessThanOrEqualTo(Math.max(0, hour - 24) * HOUR);
      assertThat(past.eras().stream().map(Past.Era::version).distinct())
          .hasSize((int) (version - past.eras().getFirst().version() + 1));
      assertThat(snapshots()).isLessThanOrEqualTo(4);
      assertThat(past.logAfter()).isGreaterThanOrEqualTo(100 * (hour - 37));
    }
  }

  @Test
  void aLoneOriginsDowntimeBeginsAnEraThatKeepsNoFurtherSnapshot() {
    var first = new VersionChain(link(0, 0, GIGABYTE));
    var fresh = new VersionChain(link(0, 1, GIGABYTE));
    past = past.with(1, first, 0, 0, 0).with(1, fresh, 100, HOUR, HOUR);
    past = past.with(1, fresh, 150, 3 * HOUR, HOUR).with(1, fresh, 160, 4 * HOUR, 2 * HOUR);
    past =
        past.with(1, new VersionChain(link(0, 2, GIGABYTE)), 200, 5 * HOUR, 3 * HOUR)
            .trimmed(3 * HOUR, Duration.ofDays(2), Erasures.NONE);

    assertThat(past.eras()).extracting(Past.Era::position).containsExactly(0L, 150L, 200L);
    assertThat(past.eras())
        .extracting(Past.Era::downMillis)
        .containsExactly(0L, 2 * HOUR, 2 * HOUR);
    assertThat(snapshots()).isEqualTo(2);
  }

  @Test
  void hourlyRewritesShortenIt() {
    for (version = 1; version < 30; version++) {
      keep(
          new VersionChain(link(0, version, GIGABYTE)), version, Duration.ofDays(2), Erasures.NONE);
    }

    assertThat(snapshots()).isEqualTo(7);
  }

  @Test
  void noSnapshotKeepsAnErasedRowPastThePromise() {
    var erased = new Erasures(null, 0, 0, 50, List.of(new Erasures.Span(50, 0)));
    version = 1;
    keep(new VersionChain(link(0, 0, GIGABYTE)), 0, Duration.ofHours(24), erased);

    keep(new VersionChain(link(0, 20, GIGABYTE)), 20, Duration.ofHours(24), erased);
    assertThat(past.logAfter()).isZero();
    assertThat(past.trimmed(37 * HOUR, Duration.ofHours(24), erased).logAfter()).isEqualTo(2000);
  }
}
