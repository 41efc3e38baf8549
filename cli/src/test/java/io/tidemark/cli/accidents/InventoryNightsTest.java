package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Outcome;
import io.tidemark.client.Subscriber;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.net.tls.Credentials;
import io.tidemark.simkit.Ports;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Releases and certificates, from every role up to the commands that show them. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class InventoryNightsTest {
  @TempDir Path dir;
  private String url = "";

  private Outcome run(String... args) {
    return Outcome.of(
        Map.of("TIDEMARK_ORIGIN", url, "TIDEMARK_CREDENTIALS", pki("operator").toString()), args);
  }

  private Path pki(String holder) {
    return dir.resolve("pki").resolve(holder);
  }

  private Instant issue(String holder, String roles, String validFor) throws Exception {
    String out = dir.resolve("pki").toString();
    Outcome made = run("credentials", "--out", out, "--valid-for", validFor, holder + "=" + roles);
    assertThat(made.code()).as(made.err()).isZero();
    return Credentials.load(pki(holder)).certificate().getNotAfter().toInstant();
  }

  private NodeProcess node(String role) {
    var node = new NodeProcess(role, role + "-1", dir.resolve(role), Ports.three());
    node.args.addAll(List.of("--region", "eu", "--credentials", pki(role).toString()));
    return node;
  }

  @Test
  void anEmbeddedSubscribersCertificateWarnsUntilItIsRenewedInPlace() throws Exception {
    issue("operator", "admin+publish+monitor", "365d");
    Instant ofOrigin = issue("origin", "origin", "300d");
    Instant ofRelay = issue("relay", "relay", "200d");
    Instant ofBidder = issue("bidder", "subscriber", "1h");
    Path table = Files.writeString(dir.resolve("t.jsonl"), "{\"key\": \"k\", \"tags\": {}}");
    try (NodeProcess origin = node("origin").start();
        NodeProcess relay = node("relay")) {
      url = origin.url().replace("http:", "https:");
      relay.args.addAll(List.of("--origin", url));
      relay.start();
      soon().until(() -> run("publish", table.toString(), "--at", "0", "--id", "a").code() == 0);
      var builder = Subscriber.builder().origins(url).name("bidder").region("eu");
      try (var _ = builder.directory(dir.resolve("bidder")).credentials(pki("bidder")).start();
          var origins = new Origins(List.of(url), Credentials.load(pki("operator")))) {
        awaitCheck(
            "WARNING: 1 node needs a new certificate: that of bidder expires at %s (release %s on 3 nodes)"
                .formatted(ofBidder, NodeInfo.RELEASE));
        JsonNode fleet = run("status", "--json").json();
        Map.of("origins", ofOrigin, "relays", ofRelay, "subscribers", ofBidder)
            .forEach((role, expiry) -> {
              JsonNode node = fleet.get(role).get(0);
              assertThat(node.get("region").asString()).isEqualTo("eu");
              assertThat(node.get("release").asString()).isEqualTo(NodeInfo.RELEASE);
              assertThat(node.get("certificate_expiry").asString()).isEqualTo(expiry.toString());
            });
        assertThat(get(origins, "/v1/status")).contains(NodeInfo.RELEASE, ofOrigin.toString());
        assertThat(get(origins, "/metrics"))
            .contains(
                "tidemark_fleet_expiring_certificates 1",
                "tidemark_fleet_nodes{release=\"%s\"} 3".formatted(NodeInfo.RELEASE));

        issue("bidder", "subscriber", "365d");
        awaitCheck(
            "OK: 1 subscribers live on version 1 (release %s on 3 nodes, certificates valid until %s)"
                .formatted(NodeInfo.RELEASE, ofRelay));
        assertThat(run("status").out()).contains(ofRelay + ", when relay-1's ends");
      }
    }
  }

  private void awaitCheck(String line) {
    soon().untilAsserted(() -> assertThat(run("check").out().strip()).isEqualTo(line));
  }

  private static String get(Origins origins, String path) {
    return new String(origins.call(Call.get(path)), StandardCharsets.UTF_8);
  }
}
