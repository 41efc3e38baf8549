package io.tidemark.core.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.TableName;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CallerWatchTest {
  private static final Validity OLD = new Validity(0, Duration.ofDays(365).toSeconds());
  private static final Validity RENEWED = new Validity(0, Duration.ofDays(700).toSeconds());

  private final Set<TableName> tables = new HashSet<>();
  private Duration now = Duration.ZERO;
  private final CallerWatch one = new CallerWatch(() -> now.toNanos(), tables::contains);
  private final CallerWatch other = new CallerWatch(() -> now.toNanos(), tables::contains);

  private Callers both() {
    return Callers.join(List.of(one.callers(), other.callers()));
  }

  @Test
  void aCertificateCountsBetweenTwoNightsUntilAnyOriginSeesItsRenewal() {
    one.uses("nightly", OLD);
    now = now.plusHours(24);
    assertThat(both().unrenewed()).extracting(Callers.Use::certificate).containsExactly(OLD);
    other.uses("nightly", RENEWED);
    assertThat(both().unrenewed()).extracting(Callers.Use::certificate).containsExactly(RENEWED);
  }

  @Test
  void aRenewalOnOneHostDoesNotHideAnotherThatStillWorksWithTheOldCertificate() {
    one.uses("write", OLD);
    now = now.plusSeconds(2);
    one.uses("write", RENEWED);
    assertThat(both().unrenewed()).hasSize(2);
  }

  @Test
  void aTableIsMissedUntilItIsCreatedOrNobodyAsksForIt() {
    one.wants("bid-1", new TableName("ids"));
    other.wants("bid-2", new TableName("idz"));
    assertThat(both().missedTables()).containsOnlyKeys("ids", "idz");
    tables.add(new TableName("ids"));
    assertThat(both().missedTables()).containsOnlyKeys("idz");
    now = now.plusMinutes(1);
    assertThat(both().missedTables()).isEmpty();
  }
}
