package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.status.TableList;
import io.tidemark.api.status.TableServerList;
import io.tidemark.client.http.Call;
import io.tidemark.core.Features;
import io.tidemark.formats.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class StandbyFeaturesTest extends TableStory {
  private static final String OLD_ORIGINS = "";
  private static final String WAITING =
      ", {'name': 'release-5', 'lacked_by': [%1$s]}, {'name': 'release-5-1', 'lacked_by': [%1$s]}";

  @Test
  void aStandbyThatCouldNotTakeThePrimarysNodesDoesNotBegin() throws Exception {
    run("publish", build("monday"), "--at", 0);
    try (var standby = new OneOrigin(dir.resolve("standby"));
        var primary = new HttpProxy(origin.url())) {
      await().atMost(LIMIT).until(() -> enabled(standby) == Features.supported().size());
      for (String more : List.of(OLD_ORIGINS, WAITING.formatted("'host-1'"))) {
        Outcome refused = follow(standby, primary, more);
        assertThat(refused.code()).isOne();
        assertThat(refused.err()).contains(Features.RELEASE_5, "--await-restore");
      }
      done(follow(standby, primary, WAITING.formatted("")));
    }
  }

  @Test
  void aFollowerCopiesNothingUntilItsClusterHasThePrimarysFeatures() throws Exception {
    run("publish", build("monday"), "--at", 0);
    try (var standby = OneOrigin.awaitingRestore(dir.resolve("standby"))) {
      assertThat(enabled(standby)).isEqualTo(Features.BASELINE.size());
      done(standby.run("follow", "--from", origin.url(), "--until-end"));
      assertThat(enabled(standby)).isEqualTo(Features.supported().size());
    }
  }

  @Test
  void placingATableThatAwaitsARestoreEnablesOnlyWhatPlacingNeeds() throws Exception {
    try (var empty = OneOrigin.awaitingRestore(dir.resolve("empty"))) {
      assertThat(empty.run("table", "create", "t", "--placed").err()).contains(Features.RELEASE_5);
      done(empty.run("table", "create", "t", "--placed", "--await-restore"));
      assertThat(enabled(empty)).isEqualTo(Features.BASELINE.size() + 1);
    }
  }

  @Test
  void anIdleTableServerOfTheLastReleaseHoldsTheNewFeatureBack() throws Exception {
    try (var empty = OneOrigin.awaitingRestore(dir.resolve("empty"))) {
      Call inherit =
          Call.post("/v1/copies/features").query("names", "release-5,release-5-1").retryFor(LIMIT);
      empty.call(Call.get(TableList.PATH).query(TableServerList.CALLER, "idle"));
      assertThatThrownBy(() -> empty.call(inherit))
          .hasMessageContainingAll("release-5-1", "upgrade of idle");
    }
  }

  /** A backup of the table t, which names only so many of the features. */
  private Path backupWith(int features) throws Exception {
    Path backup = dir.resolve("backup");
    run("backup", "--table", "t", "--to", backup);
    Path description = backup.resolve("backup.json");
    String before = sha256(description);
    var fields = (ObjectNode) Json.mapper().readTree(description);
    Features.supported().stream().limit(features).forEach(fields.putArray("features")::add);
    Files.writeString(description, fields.toString());
    Path sums = backup.resolve("SHA256SUMS");
    Files.writeString(sums, Files.readString(sums).replace(before, sha256(description)));
    return backup;
  }

  private static String sha256(Path file) throws Exception {
    return HexFormat.of()
        .formatHex(MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file)));
  }

  @Test
  void aRestoreEnablesNoFeatureThatItsBackupLacks() throws Exception {
    create("t");
    run("table", "limit", "t", "--max-size", "1MB");
    try (var empty = OneOrigin.awaitingRestore(dir.resolve("empty"))) {
      done(empty.run("restore", "--from", backupWith(3)));
      assertThat(empty.run("status", "--table", "t").out())
          .contains("release-5 is enabled", "release-5-1 is not enabled");
    }
  }

  @Test
  void aPlainAdoptionWaitsUntilHostsThatWouldNotRefuseAreShutOut() throws Exception {
    create("t");
    try (var empty = OneOrigin.awaitingRestore(dir.resolve("empty"))) {
      done(empty.run("restore", "--from", backupWith(Features.BASELINE.size())));
      Outcome plain = empty.run("adopt", "--table", "t");
      assertThat(plain.code()).isOne();
      assertThat(plain.err()).contains(Features.RELEASE_5, "--give-up");
      assertThat(empty.run("status").out()).contains("none can be downgraded to 0.4.1");
    }
  }

  private static long enabled(OneOrigin cluster) {
    var features = cluster.call(Call.get("/v1/fleet")).path("features");
    return features.valueStream().filter(each -> each.path("enabled").asBoolean()).count();
  }

  private static Outcome follow(OneOrigin standby, HttpProxy primary, String moreFeatures) {
    String earlier =
        "{'name': 'tables', 'enabled': true}, {'name': 'strict-rules', 'enabled': true}";
    String status = "{'features': [" + earlier + moreFeatures + "]}";
    primary.edit("/v1/fleet", _ -> status.replace('\'', '"').getBytes(UTF_8));
    return standby.run("follow", "--from", primary.url(), "--until-end");
  }
}
