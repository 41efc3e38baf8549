package io.tidemark.origin.control;

import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * One table's way to the other origins, under {@link Hold.Kind#REPLICATION} holds that are named
 * after it. While the table is built, a series of holds lists its snapshot's instalments so far.
 * The last hold lists the finished manifests, the version's own link first.
 */
public record Shipment(String name) {
  private static final String AHEAD = "/ahead-";

  private static final String ROLLBACK = "rollback-";
  private static final String FLEET = "fleet-";
  private static final String TRIED = "/tried-by-";

  /** That of a build which all origins store, but only this process of one loads. */
  public Shipment triedBy(String process) {
    return new Shipment(name + TRIED + process);
  }

  public boolean isOnTrial() {
    return name.contains(TRIED);
  }

  public boolean mayBeLoadedBy(String process) {
    return !isOnTrial() || name.endsWith(TRIED + process);
  }

  /** That of the same build once its trial is over. */
  public Shipment passed() {
    return isOnTrial() ? new Shipment(name.substring(0, name.indexOf(TRIED))) : this;
  }

  /** That of a snapshot which relays and subscribers fetch while it is built, too. */
  public Shipment forFleet() {
    return new Shipment(FLEET + name);
  }

  boolean isForFleet() {
    return name.startsWith(FLEET);
  }

  /** That of a rollback with no snapshot, which no origin loads before it commits. */
  public Shipment forRollback() {
    return new Shipment(ROLLBACK + name);
  }

  public boolean isRollback() {
    return name.startsWith(ROLLBACK);
  }

  public static Shipment draw(RandomGenerator random) {
    return new Shipment("copy-" + new UUID(random.nextLong(), random.nextLong()));
  }

  /** The shipment that a replication hold belongs to. */
  public static Shipment of(Hold hold) {
    int end = hold.name().indexOf(AHEAD);
    return new Shipment(end < 0 ? hold.name() : hold.name().substring(0, end));
  }

  public static boolean listsInstalments(Hold hold) {
    return hold.kind() == Hold.Kind.REPLICATION && hold.name().contains(AHEAD);
  }

  /** The name of the hold that lists so many instalments. The last hold has the shipment's own. */
  public String holdOf(int instalments) {
    return name + AHEAD + instalments;
  }
}
