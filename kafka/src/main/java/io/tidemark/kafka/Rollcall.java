package io.tidemark.kafka;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.utils.Utils;

/**
 * Keeps frozen brokers out of a new client's bootstrap list. Kafka's clients ask one at random, and
 * wait 30 s for it.
 */
public final class Rollcall {
  /** How much later than the first a broker may answer. */
  private static final Duration GRACE = Duration.ofSeconds(1);

  private Rollcall() {}

  /** A copy that lacks the brokers which hang while another answers. Those that are down stay. */
  public static Properties withoutFrozen(Properties given) {
    List<String> addresses =
        List.of(
            given
                .getProperty(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG)
                .strip()
                .split("\\s*,\\s*", -1));
    if (addresses.size() == 1
        || addresses.stream()
            .anyMatch(each -> !each.matches(".+:[0-9]{1,5}") || Utils.getHost(each) == null)) {
      return given;
    }
    var answers = new LinkedHashMap<String, CompletableFuture<?>>();
    var over = new CompletableFuture<Boolean>();
    try (var brokers = new Brokers(given)) {
      for (String address : addresses.stream().distinct().toList()) {
        var broker = new Node(-1 - answers.size(), Utils.getHost(address), Utils.getPort(address));
        answers.put(
            address,
            brokers
                .ask(broker, new ApiVersionsRequest.Builder(), ApiVersionsResponse.class)
                .thenApply(_ ->
                    over.completeOnTimeout(true, GRACE.toMillis(), TimeUnit.MILLISECONDS)
                        .isDone()));
      }
      var _ =
          CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
              .handle((_, _) -> over.complete(true));
      over.join();
      answers.values().removeIf(answer -> !answer.isDone());
    }
    var own = new Properties();
    own.putAll(given);
    own.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, String.join(",", answers.keySet()));
    return own;
  }
}
