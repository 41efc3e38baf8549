package io.tidemark.kafka;

import java.util.Collections;
import java.util.Properties;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The brokers from which new consumers start. Those that the user gave may lead to a deposed
 * leader, so the present leaders then stand in for them. A consumer that loses all its brokers asks
 * only where it started, so it is replaced once none of those addresses is a leader's.
 */
public final class Bootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(Bootstrap.class);

  private final Properties properties;
  private final Leaders leaders;
  private final String given;
  private Set<String> standIns = Set.of();

  /**
   * @param properties the consumers', which this changes
   */
  public Bootstrap(Properties properties, Leaders leaders) {
    this.properties = properties;
    this.leaders = leaders;
    this.given = properties.getProperty(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG);
  }

  public boolean isOutdated() {
    return !standIns.isEmpty() && Collections.disjoint(standIns, leaders.addresses());
  }

  /** Chooses for the next consumer, after one that was outdated or clung to a deposed leader. */
  public void renew() {
    boolean outdated = isOutdated();
    standIns = outdated ? Set.of() : leaders.addresses();
    String brokers = standIns.isEmpty() ? given : String.join(",", standIns);
    LOG.warn(
        "{} -> starting again from the brokers {}",
        outdated ? "The leaders have moved" : "Reading from a former leader",
        brokers);
    properties.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, brokers);
  }
}
