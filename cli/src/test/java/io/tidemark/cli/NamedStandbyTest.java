package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NamedStandbyTest extends SharedTableStory {
  /** Once the primary answers, the follower ends, as the table here is in use. */
  @Test
  @Timeout(120)
  void itWaitsForAPrimaryThatIsDownAtItsStart() throws IOException {
    run("table", "create", "users");
    try (var standby = new OneOrigin(dir.resolve("standby"));
        var proxy = new HttpProxy(origin.url())) {
      done(standby.run("table", "create", "users", "--no-builds"));
      done(standby.run("write", lines("{'op': 'delete', 'key': 'k'}"), "--table", "users"));
      // Longer than one call is retried.
      long backNanos = System.nanoTime() + 13_000_000_000L;
      for (int call = 0; call < 10_000; call++) {
        proxy.before(
            "/v1/tables",
            () -> {
              if (System.nanoTime() - backNanos < 0) {
                throw new IllegalStateException("down");
              }
            });
      }
      assertThat(standby.run("follow", "--from", proxy.url(), "--table", "users").err())
          .contains("is not empty");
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
  void aTableThatHadOnlyErasuresTakesABuildAfterAFailover() throws IOException {
    run("table", "create", "users");
    run("write", lines("{'op': 'erase', 'key': 'gone'}"), "--table", "users");
    try (var standby = new OneOrigin(dir.resolve("standby"))) {
      standby.awaitStrictRules();
      done(standby.run("table", "create", "users", "--await-restore"));
      done(standby.run("follow", "--from", origin.url(), "--table", "users", "--until-end"));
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
