package io.tidemark.publish.build;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.TagCursor;
import io.tidemark.core.VersionChain;
import io.tidemark.origin.control.Published;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Looks for timestamps that the live version has as text. Only the table itself shows them after an
 * upgrade, a restore or a takeover, or if a build had them as strings. Safe on any thread.
 */
public final class TimestampTexts {
  private static final Pattern TEXT = Pattern.compile("[+-]?\\d{4,}-\\d\\d-\\d\\dT\\d\\d:\\d\\d.*");

  /** So many values of a tag with no text among them end the search. */
  private static final int ENOUGH = 10_000;

  private record Search(long version, String tag) {}

  private final BuildSite site;
  private final Map<Search, CompletableFuture<Boolean>> searches = new ConcurrentHashMap<>();

  public TimestampTexts(BuildSite site) {
    this.site = site;
  }

  /** Whether the tag has any. A search that has failed is made again at the next call. */
  public CompletableFuture<Boolean> areIn(String tag) {
    Published live = site.versions().history().live().orElse(null);
    VersionChain chain = live == null ? null : live.chain();
    if (live == null || chain == null || site.versions().hasLostChain(live.number())) {
      return CompletableFuture.completedFuture(false);
    }
    searches
        .entrySet()
        .removeIf(old ->
            old.getKey().version != live.number() || old.getValue().isCompletedExceptionally());
    return searches.computeIfAbsent(
        new Search(live.number(), tag),
        _ ->
            CompletableFuture.supplyAsync(
                () -> search(chain, tag.getBytes(UTF_8)),
                Thread.ofPlatform().name("timestamps").daemon()::start));
  }

  private boolean search(VersionChain chain, byte[] name) {
    try (StoredChain stored = StoredChain.at(site, chain, chain.last().position(), new Job())) {
      int seen = 0;
      for (int partition = 0; partition < Partitions.COUNT && seen < ENOUGH; partition++) {
        for (EncodedRow row : stored.read(partition, null).all()) {
          for (TagCursor tag = row.tags(); tag.next(); ) {
            if (tag.compareName(name, 0, name.length) == 0) {
              seen++;
              if (TEXT.matcher(new String(tag.value(), ISO_8859_1)).matches()) {
                return true;
              }
            }
          }
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
