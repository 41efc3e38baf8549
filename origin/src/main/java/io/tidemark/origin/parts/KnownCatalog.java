package io.tidemark.origin.parts;

import io.tidemark.core.Catalog;
import io.tidemark.core.Failures;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.stream.Directory;
import io.tidemark.stream.tree.CatalogFile;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The catalog from which a table server takes the origins' addresses: that of any part's stream, or
 * with none, the directory's. It is kept on disk, as those origins may have replaced the ones that
 * the server was started with. On the control loop.
 */
final class KnownCatalog {
  private static final Duration LOOKUP_GAP = Duration.ofSeconds(1);

  private final Env env;
  private final Directory directory;
  private final CatalogFile file;
  private List<Node> origins = List.of();
  private volatile @Nullable String problem;
  private boolean resting = true;

  KnownCatalog(Env env, Disk disk, Directory directory) {
    this.env = env;
    this.directory = directory;
    file = new CatalogFile(env, disk, "catalog", Duration.ZERO);
  }

  /** Reads the disk, and then lets look-ups begin. */
  void start() {
    file.load()
        .thenAccept(found -> {
          found.ifPresent(this::take);
          resting = false;
        });
  }

  /** {@code streamed} is the catalog of a part that has a parent, if there is one. */
  void review(Optional<Catalog> streamed) {
    if (streamed.isPresent()) {
      learn(streamed.get());
    } else if (!resting) {
      resting = true;
      directory
          .lookup()
          .whenCompleteAsync(
              (found, failure) -> {
                if (failure == null) {
                  learn(found);
                } else {
                  problem = "no origin gives the catalog: " + Failures.describe(failure);
                }
                env.loop().schedule(env.jitter(LOOKUP_GAP), () -> resting = false);
              },
              env.loop());
    }
  }

  private void learn(Catalog catalog) {
    problem = null;
    if (!catalog.nodes(Role.ORIGIN).equals(origins)) {
      take(catalog);
      file.save(catalog);
    }
  }

  private void take(Catalog catalog) {
    env.network().belongTo(catalog.logId());
    directory.remember(catalog);
    origins = catalog.nodes(Role.ORIGIN);
  }

  List<Node> origins() {
    return origins;
  }

  /** Null unless the last look-up failed. Safe on any thread. */
  @Nullable String problem() {
    return problem;
  }
}
