package io.tidemark.client.http;

import io.tidemark.client.RefusedException;
import io.tidemark.core.Catalog;
import io.tidemark.core.Failures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides which log a node's addresses name, since any one of them may have passed to another
 * cluster. A majority decides at once. Failing that, the log that the node holds wins if it is
 * named at all, and another only if no answer disagrees. Safe on any thread.
 */
final class CatalogPoll {
  private final int asked;
  private final @Nullable UUID held;
  private final Map<UUID, List<Catalog>> answers = new HashMap<>();
  private final Set<String> failures = new TreeSet<>();
  private final CompletableFuture<Catalog> result = new CompletableFuture<>();
  private int counted;
  private boolean refused;

  CatalogPoll(int asked, @Nullable UUID held) {
    this.asked = asked;
    this.held = held;
  }

  CompletableFuture<Catalog> result() {
    return result;
  }

  synchronized boolean wasAnswered() {
    return !answers.isEmpty();
  }

  /** Whether an origin has said that there is no such table. */
  synchronized boolean wasRefused() {
    return refused;
  }

  /** Takes one address's catalog, or why it gave none. */
  synchronized void count(@Nullable Catalog catalog, @Nullable Throwable failure) {
    if (catalog != null) {
      List<Catalog> alike = answers.computeIfAbsent(catalog.logId(), _ -> new ArrayList<>());
      alike.add(catalog);
      if (2 * alike.size() > asked) {
        choose(alike);
      }
    } else if (failure != null) {
      failures.add(Failures.describe(failure));
      refused |=
          Failures.cause(failure) instanceof RefusedException e && e.code().equals("no_such_table");
    }
    if (++counted == asked) {
      decideWithoutMajority();
    }
  }

  private void decideWithoutMajority() {
    List<Catalog> own = answers.get(held);
    List<Catalog> only = answers.size() == 1 ? answers.values().iterator().next() : null;
    if (own != null) {
      choose(own);
    } else if (only != null && (held == null || 2 * only.size() >= asked)) {
      choose(only);
    } else {
      answers.forEach((log, alike) ->
          failures.add("only %d of %d name log %s".formatted(alike.size(), asked, log)));
      result.completeExceptionally(new IOException(String.join("; ", failures)));
    }
  }

  private void choose(List<Catalog> alike) {
    result.complete(Collections.max(alike, Comparator.comparingLong(Catalog::revision)));
  }
}
