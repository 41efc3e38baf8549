package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import io.tidemark.core.Features;
import java.util.List;
import org.junit.jupiter.api.Test;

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
