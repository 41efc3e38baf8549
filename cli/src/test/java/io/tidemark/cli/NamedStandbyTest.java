package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NamedStandbyTest extends SharedTableStory {
  /** Once the primary answers, the follower ends, as it finds writes but no version. */
  @Test
  @Timeout(120)
  void itWaitsForAPrimaryThatIsDownAtItsStart() throws IOException {
    run("table", "create", "users");
    put("users", "before its first build");
    try (var standby = new OneOrigin(dir.resolve("standby"));
        var gate = new Gate()) {
      done(standby.run("table", "create", "users", "--await-restore"));
      // Longer than one call is retried.
      long backNanos = System.nanoTime() + 13_000_000_000L;
      CompletableFuture.delayedExecutor(13, TimeUnit.SECONDS).execute(gate::open);
      assertThat(
              standby.run("follow", "--from", gate.before(origin.url()), "--table", "users").err())
          .contains("publish one there first");
      assertThat(System.nanoTime() - backNanos).isPositive();
    }
  }

  @Test
  void anUnusedTableIsFollowedAndFailsOverLikeAnyOther() throws IOException {
    try (var standby = OneOrigin.awaitingRestore(dir.resolve("standby"))) {
      done(standby.run("follow", "--from", origin.url(), "--until-end"));
      done(standby.run("sources", "retire", "tidemark.followed"));
      done(standby.run("backup", "--all-tables", "--to", dir.resolve("backup")));
      done(standby.run("write", lines("{'op': 'erase', 'key': 'k'}"), "--all-tables"));
    }
  }

  @Test
  void aTableThatIsInUseIsRefusedAsAStandby() throws IOException {
    run("table", "create", "users");
    try (var standby = new OneOrigin(dir.resolve("standby"))) {
      done(standby.run("table", "create", "users", "--no-builds"));
      done(standby.run("write", lines("{'op': 'delete', 'key': 'k'}"), "--table", "users"));
      assertThat(standby.run("follow", "--from", origin.url(), "--table", "users").err())
          .contains("is not empty");
    }
  }

  @Test
  void aTableThatHadOnlyErasuresTakesABuildAfterAFailover() throws IOException {
    run("table", "create", "users");
    run("write", lines("{'op': 'erase', 'key': 'gone'}"), "--table", "users");
    try (var standby = new OneOrigin(dir.resolve("standby"))) {
      standby.awaitStrictRules();
      done(standby.run("table", "create", "users", "--await-restore"));
      done(standby.run("follow", "--from", origin.url(), "--table", "users", "--until-end"));
      standby.awaitStrictRules("users");
      done(standby.run("sources", "retire", "tidemark.followed", "--table", "users"));
      done(standby.run("publish", build("users"), "--at", 0, "--table", "users"));
    }
  }

  @Test
  void aTableWithWritesIsNotFollowedBeforeItHasAVersion() throws IOException {
    run("table", "create", "users");
    put("users", "before its first build");
    try (var standby = new OneOrigin(dir.resolve("standby"))) {
      done(standby.run("table", "create", "users", "--await-restore"));
      assertThat(
              standby
                  .run("follow", "--from", origin.url(), "--table", "users", "--until-end")
                  .err())
          .contains("publish one there first");
    }
  }

  @Test
  void aFirstBuildReachesAStandbyThatBeganBeforeIt() throws IOException {
    run("table", "create", "users");
    try (var standby = new OneOrigin(dir.resolve("standby"))) {
      done(standby.run("table", "create", "users", "--await-restore"));
      done(standby.run("follow", "--from", origin.url(), "--table", "users", "--until-end"));
      put("users", "before its first build");
      done(standby.run("follow", "--from", origin.url(), "--table", "users", "--until-end"));
      run("publish", build("users"), "--at", 0, "--table", "users");
      done(standby.run("follow", "--from", origin.url(), "--table", "users", "--until-end"));
      assertThat(value(standby, "users")).isEqualTo("before its first build");
    }
  }
}
