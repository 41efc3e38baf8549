package io.tidemark.publish.build;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.TagCursor;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Published;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Looks for timestamps that the live version has as text. Only the table itself shows them after an
 * upgrade, a restore or a takeover, or if a build had them as strings. Safe on any thread.
 */
public final class TimestampTexts {
  private static final Pattern TEXT = Pattern.compile("[+-]?\\d{4,}-\\d\\d-\\d\\dT\\d\\d:\\d\\d.*");

  /** So many values of a tag with no text among them answer for it. */
  private static final int ENOUGH = 10_000;

  private final BuildSite site;
  private @Nullable Search search;

  public TimestampTexts(BuildSite site) {
    this.site = site;
  }

  /** Whether the tag has any. A search that has failed is made again at the next call. */
  public synchronized CompletableFuture<Boolean> areIn(String tag) {
    Published live = site.versions().history().live().orElse(null);
    VersionChain chain = live == null ? null : live.chain();
    if (live == null || chain == null || site.versions().hasLostChain(live.number())) {
      return CompletableFuture.completedFuture(false);
    }
    if (search == null
        || search.version != live.number()
        || search.end.isCompletedExceptionally()) {
      if (search != null) {
        search.end.cancel(false);
      }
      search = new Search(live.number());
      search.start(chain);
    }
    return search.answer(tag);
  }

  /** One pass over a version answers for every tag, as a feed may bring thousands of names. */
  private final class Search {
    final long version;
    final CompletableFuture<Boolean> end = new CompletableFuture<>();
    private final Set<String> withText = ConcurrentHashMap.newKeySet();

    /** How many values each tag has shown since it was asked for. */
    private final Map<String, Integer> seen = new ConcurrentHashMap<>();

    Search(long version) {
      this.version = version;
    }

    CompletableFuture<Boolean> answer(String tag) {
      // Read first, so that a text which is found meanwhile is not missed.
      boolean enough =
          end.state() == Future.State.SUCCESS || seen.merge(tag, 0, Integer::sum) >= ENOUGH;
      boolean found = withText.contains(tag);
      return found || enough
          ? CompletableFuture.completedFuture(found)
          : end.thenApply(_ -> withText.contains(tag));
    }

    void start(VersionChain chain) {
      end.completeAsync(() -> read(chain), Thread.ofPlatform().name("timestamps").daemon()::start);
    }

    private boolean read(VersionChain chain) {
      try (StoredChain stored = StoredChain.at(site, chain, chain.last().position(), new Job())) {
        for (int partition = 0; partition < Partitions.COUNT && !end.isDone(); partition++) {
          stored.read(partition, null).all().forEach(this::note);
        }
        return true;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void note(EncodedRow row) {
      for (TagCursor tag = row.tags(); tag.next(); ) {
        String name = new String(tag.name(), UTF_8);
        if (TEXT.matcher(new String(tag.value(), ISO_8859_1)).matches()) {
          withText.add(name);
        }
        seen.computeIfPresent(name, (_, count) -> Math.min(ENOUGH, count + 1));
      }
    }
  }
}
