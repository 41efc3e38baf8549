package io.tidemark.node.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.TableName;
import io.tidemark.net.tls.Access;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessTest {
  private static final TableName USERS = new TableName("users");
  private static final TableName SPEND = new TableName("spend");

  @TempDir Path dir;

  private Credentials issue(Access access) throws Exception {
    return Credentials.load(
        Authority.openOrCreate(dir.resolve("ca"))
            .issue(dir.resolve("own"), "own", access, false, List.of(), Duration.ofDays(1)));
  }

  @Test
  void eachRoleHasItsOwnTables() throws Exception {
    Credentials own =
        issue(
            new Access(
                Set.of(Grant.MONITOR),
                Map.of(Grant.READ, Set.of(USERS, SPEND), Grant.WRITE, Set.of(SPEND))));

    assertThat(own.mayUse(USERS, Set.of(Grant.READ))).isTrue();
    assertThat(own.mayUse(SPEND, Set.of(Grant.WRITE))).isTrue();
    assertThat(own.mayUse(TableName.DEFAULT, Set.of(Grant.MONITOR))).isTrue();
    assertThat(own.mayUse(USERS, Set.of(Grant.WRITE))).isFalse();
    assertThat(own.mayUse(new TableName("users2"), Set.of(Grant.READ))).isFalse();
    assertThat(own.mayUse(TableName.DEFAULT, Set.of(Grant.READ, Grant.WRITE))).isFalse();
  }

  @Test
  void aRelayOfOneTableCannotJoinAnothersTreeAsItsSubscriber() throws Exception {
    Credentials own =
        issue(new Access(Set.of(Grant.SUBSCRIBER), Map.of(Grant.RELAY, Set.of(USERS))));

    assertThat(own.mayUse(USERS, Grant.NODES)).isTrue();
    assertThat(own.mayUse(SPEND, Grant.NODES)).isFalse();
  }

  @Test
  void anOriginHasNoLimit() {
    assertThatThrownBy(() -> new Access(Set.of(), Map.of(Grant.ORIGIN, Set.of(USERS))))
        .hasMessageContaining("every table");
  }
}
