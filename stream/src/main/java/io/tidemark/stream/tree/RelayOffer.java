package io.tidemark.stream.tree;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.VersionChain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a relay can give a newcomer while the origins are away. It keeps the last chain to the live
 * version that it had whole until it has the next, and names that, and its own present address, in
 * the catalog that it hands out. Nodes go back to the origins' catalog with their primary.
 */
public final class RelayOffer {
  private static final String OWNER = "whole";

  private final Node self;
  private final Bulk bulk;
  private final CatalogFile file;

  /** The last catalog whose live chain was on the disk. */
  private volatile @Nullable Catalog whole;

  private boolean loaded;

  public RelayOffer(Env env, Disk disk, Node self, Bulk bulk) {
    this.self = self;
    this.bulk = bulk;
    file = new CatalogFile(env, disk, "whole-catalog", Duration.ZERO);
  }

  /** Reads what an earlier process kept. */
  public void start() {
    file.load()
        .thenAccept(found -> {
          found.ifPresent(this::keep);
          loaded = true;
        });
  }

  /** Whether it is known yet what is kept. */
  public boolean isLoaded() {
    return loaded;
  }

  /** Lets the former chain go once the next is whole, it is of no use, or its room is needed. */
  public void review(Catalog newest) {
    Catalog before = whole;
    if (!loaded || liveChain(newest).isEmpty()) {
      return;
    }
    if (hasChainOf(newest)) {
      if (before == null
          || !liveChain(before).equals(liveChain(newest))
          || !hasSameLive(before, newest)) {
        keep(newest);
        file.save(newest);
      }
    } else if (before != null && (!hasSameLive(before, newest) || bulk.problem() != null)) {
      whole = null;
      bulk.retain(OWNER, Set.of());
      file.save(newest.withSources(List.of(), List.of(), 0));
    }
  }

  private void keep(Catalog catalog) {
    liveChain(catalog)
        .ifPresent(chain -> {
          whole = catalog;
          bulk.retain(OWNER, Set.copyOf(chain.manifests()));
        });
  }

  /** Whether it has some chain to the live version, if there is one. Safe on any thread. */
  public boolean hasTable(Catalog newest) {
    return hasChainOf(newest) || formerChain(newest).isPresent();
  }

  /** The catalog as this relay can serve it by itself. Safe on any thread. */
  public Catalog of(Catalog newest) {
    var nodes = new ArrayList<>(newest.nodes());
    nodes.replaceAll(it -> it.role() == self.role() && it.name().equals(self.name()) ? self : it);
    if (!nodes.contains(self)) {
      nodes.add(self);
    }
    VersionChain former = formerChain(newest).orElse(null);
    if (former == null) {
      return newest.withSources(nodes, newest.versions(), newest.logAfter());
    }
    var versions = new ArrayList<>(newest.versions());
    versions.replaceAll(it ->
        it.number() == newest.live()
            ? new Catalog.Version(it.number(), former, it.deltas(), it.commit(), it.restores())
            : it);
    return newest.withSources(
        nodes, versions, Math.min(newest.logAfter(), former.snapshot().position()));
  }

  private Optional<VersionChain> formerChain(Catalog newest) {
    return Optional.ofNullable(whole)
        .filter(kept -> hasSameLive(kept, newest) && !liveChain(kept).equals(liveChain(newest)))
        .flatMap(RelayOffer::liveChain);
  }

  private boolean hasChainOf(Catalog catalog) {
    return liveChain(catalog).stream()
        .flatMap(chain -> chain.manifests().stream())
        .allMatch(bulk::isWhole);
  }

  private static boolean hasSameLive(Catalog one, Catalog other) {
    return !CatalogOrder.haveForked(one, 0, other, 0)
        && one.version(one.live())
            .map(Catalog.Version::id)
            .equals(other.version(other.live()).map(Catalog.Version::id));
  }

  private static Optional<VersionChain> liveChain(Catalog catalog) {
    return catalog.version(catalog.live()).map(Catalog.Version::chain);
  }
}
