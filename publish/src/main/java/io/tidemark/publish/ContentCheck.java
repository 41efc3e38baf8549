package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.Merged;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.status.Words;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.Measures;
import io.tidemark.publish.content.TagTally;
import io.tidemark.publish.work.Job;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Refuses a build that does plain harm to a tag in over half of the rows that it gives. */
final class ContentCheck {
  private static final int MIN_ROWS = 1_000;
  private static final int NAMED = 3;
  private static final int NAMES_SEEN = 10_000;

  /** A tag that most rows have is a counter if any of so many latest changes increments it. */
  private static final long SEARCHED_CHANGES = 1_000_000;

  private ContentCheck() {}

  /** {@code sentRows} includes the deletions of a build of changed rows. */
  static void run(
      Measures draft,
      long sentRows,
      PublishRequest request,
      long logAfter,
      BuildSite site,
      Job job) {
    boolean changedOnly = request.changedOnly();
    Merged merged = request.merged();
    long given = sentRows - (changedOnly ? draft.difference().removed() : 0);
    if (given < MIN_ROWS) {
      return;
    }
    TagTally tally = draft.difference().tags();
    Set<String> shapes = tally.shapes();
    var counters = new HashSet<String>();
    Supplier<List<TagTally.Harm>> judge =
        () -> tally.harms(given / 2, counters).stream().filter(it -> !isNamed(it, merged)).toList();
    List<TagTally.Harm> harms = judge.get();
    // A job may well reset or drop counters. Only a build that would be refused pays for the
    // search.
    var seen = new HashSet<ByteBuffer>();
    long after = Math.max(logAfter, draft.position() - SEARCHED_CHANGES);
    for (var batches = site.log().range(after, draft.position());
        !harms.isEmpty() && batches.hasNext();
        job.check()) {
      int known = counters.size();
      var batch = BatchIndex.of(batches.next());
      for (int i = 0; i < batch.size(); i++) {
        TagCursor tag =
            batch.op(i) == Change.Op.INCREMENT
                ? batch.change(i).tags().cursor()
                : Tags.EMPTY.cursor();
        // Most increments are of a few names.
        if (tag.next() && (seen.size() == NAMES_SEEN || seen.add(ByteBuffer.wrap(tag.name())))) {
          String shape = TagTally.shapeOf(new String(tag.name(), ISO_8859_1));
          if (shapes.contains(shape)) {
            counters.add(shape);
          }
        }
      }
      harms = counters.size() > known ? judge.get() : harms;
    }
    if (!harms.isEmpty()) {
      throw new NotAllowedException(
          "content_ruined",
          "the content check failed: of the build's %s rows, %s.%s If that is right, add %s"
              .formatted(
                  Words.count(given),
                  harms.stream()
                      .limit(NAMED)
                      .map(TagTally.Harm::describe)
                      .collect(Collectors.joining("; ")),
                  changedOnly && merged == null
                      ? " Each line of a --changed-only build replaces its whole row."
                      : "",
                  Guess.CONTENT.flag()));
    }
  }

  /** A merge removes only what its lines give as null, and what lies under a replaced prefix. */
  private static boolean isNamed(TagTally.Harm harm, @Nullable Merged merged) {
    return merged != null
        && harm.vanishes()
        && merged.replaced().stream().noneMatch(harm::mayBeUnder);
  }
}
