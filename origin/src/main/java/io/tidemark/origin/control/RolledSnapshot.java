package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.version.VersionChain;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A retired version's rows at a later position than its chain gives them, from which a rollback's
 * chain can start. It is only a saving: a hold keeps it, and the version's own chain stays. There
 * is none before {@link io.tidemark.core.Features#RELEASE_5}.
 */
public record RolledSnapshot(long version, Transfer snapshot) {
  private static final String PREFIX = new Shipment("rolled-").forRollback().name();
  private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d+)-(\\d+)-(\\d+)");

  /** Those that these holds keep. */
  public static Stream<RolledSnapshot> in(List<Hold> holds) {
    return holds.stream().flatMap(RolledSnapshot::of);
  }

  private static Stream<RolledSnapshot> of(Hold hold) {
    Matcher name = NAME.matcher(hold.name());
    if (hold.kind() != Hold.Kind.REPLICATION || hold.manifests().isEmpty() || !name.matches()) {
      return Stream.empty();
    }
    long position = Long.parseLong(name.group(2));
    long bytes = Long.parseLong(name.group(3));
    return Stream.of(
        new RolledSnapshot(
            Long.parseLong(name.group(1)),
            new Transfer(hold.manifests().getFirst(), 0, position, bytes)));
  }

  /** Of the version's own chain and its rolled snapshots, the one that needs the least log. */
  public static VersionChain latest(Versions versions, long version, VersionChain own) {
    return Stream.concat(
            Stream.of(own),
            in(versions.holds())
                .filter(each -> each.version == version)
                .filter(each -> each.snapshot.position() > own.last().position())
                .filter(each -> !versions.isLost(each.snapshot.manifest()))
                .map(each -> new VersionChain(each.snapshot)))
        .max(Comparator.comparingLong(chain -> chain.snapshot().position()))
        .orElseThrow();
  }

  /**
   * The one on which a rollback's empty delta was made, if it is still held. That delta also
   * follows the version's own chain, at the price of the log between.
   */
  public static Stream<VersionChain> under(Transfer link, List<Hold> holds) {
    return in(holds)
        .filter(each -> each.version == link.base() && each.snapshot.position() == link.position())
        .map(each -> new VersionChain(each.snapshot));
  }

  /** Its name is that of the hold. */
  public Shipment shipment() {
    return new Shipment(PREFIX + version + "-" + snapshot.position() + "-" + snapshot.bytes());
  }
}
