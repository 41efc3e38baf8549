package io.tidemark.api.publish;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a version does to the tags of another, the most rows first.
 *
 * @param unlisted how many more names or prefixes differ, at least
 * @param estimated whether the counts come from a sample of the rows, which may miss a rare tag
 */
public record TagReport(List<Tag> tags, int unlisted, boolean estimated) {
  /**
   * The rows that gain, lose or change one tag, or any with one prefix.
   *
   * @param name ends in {@code *} for a prefix
   */
  public record Tag(String name, long gained, long lost, long changed, List<Sample> samples) {}

  /** Each part is spelled for people, and may be cut short. A side is null if it lacks the tag. */
  public record Sample(String key, String tag, @Nullable String before, @Nullable String after) {}
}
