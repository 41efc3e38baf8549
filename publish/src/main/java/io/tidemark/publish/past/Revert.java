package io.tidemark.publish.past;

import io.tidemark.api.publish.Partitions;
import io.tidemark.api.publish.RevertReport;
import io.tidemark.api.publish.Reverted;
import io.tidemark.core.Features;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.JsonStreams;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Past;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.ErasedRows;
import io.tidemark.publish.export.Export;
import io.tidemark.publish.log.Suspects;
import io.tidemark.publish.log.VoidChanges;
import io.tidemark.publish.merge.LaterBuilds;
import io.tidemark.publish.merge.Retrace;
import io.tidemark.publish.merge.Step;
import io.tidemark.publish.roll.Misfits;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.KeyFilter;
import io.tidemark.publish.work.Job;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Works out the rows that would differ without some writers' changes in a period. They are a build
 * of changed rows at a cut, which anyone can look at before it is published.
 *
 * @param sources those of a feed of the writer's name
 * @param since the period's first second, as {@code until} is its last
 * @param overBuilds whether a tag that a later build has changed too is taken back as well
 */
public record Revert(
    String writer, Set<String> sources, long since, long until, boolean overBuilds) {
  private static final int SAMPLES = 20;

  private record Part(
      ByteArrayOutputStream lines,
      long rows,
      List<RevertReport.Place> contested,
      List<String> barred,
      long mendedAgain) {}

  /** Writes the rows at a position of the live version as JSON Lines. */
  public RevertReport writeTo(OutputStream out, long at, Times times, BuildSite whole, Job job)
      throws IOException {
    VersionHistory history = whole.versions().history();
    Past.Era live = times.eras().getLast();
    if (history.latest().orElseThrow().number() != live.version() || liveSince(times.eras()) > at) {
      throw new NotAllowedException(
          "base_replaced",
          "a new version is going out, or has gone live since the cut. Run this again once `tidemark rollout status` shows none");
    }
    long after = times.before(since);
    var period = new Reverted(writer, sources, after, times.lastBy(until, after, at), overBuilds);
    var keys = new KeyFilter(period.through() - after);
    var bad = new Suspects(period, after, keys, whole, job);
    if (bad.count == 0) {
      return new RevertReport(period, 0, 0, 0, 0, List.of(), 0, List.of(), List.of(), false);
    }
    List<Published> standing = VoidChanges.revertsIn(live.version(), history);
    long kept = times.eras().getFirst().position();
    long start =
        standing.stream()
            .map(VoidChanges::of)
            .filter(changes -> changes.through() > kept)
            .mapToLong(changes -> Math.max(kept, changes.after()))
            .reduce(bad.after, Math::min);
    List<Step> steps = new Ancestry(times.eras(), history, whole.catalog(), standing).from(start);
    var earlier = new ArrayList<Retrace.Undo>();
    for (Published revert : standing) {
      var changes = new VoidChanges(List.of(revert), steps.getFirst().position(), null, whole, job);
      if (!changes.isEmpty()) {
        earlier.add(
            new Retrace.Undo(revert.number(), changes::has, VoidChanges.of(revert).overBuilds()));
      }
    }
    var own = new Retrace.Undo(history.next(), bad::has, overBuilds);
    BuildSite site =
        times.sifted(
            whole, keys, steps.stream().filter(step -> step.delta() == null).map(Step::chain), job);
    ErasedRows erased = ErasedRows.at(at, whole, job);
    var counts = new long[5];
    var contested = new ArrayList<RevertReport.Place>();
    var barred = new ArrayList<String>();
    try (var retrace = new Retrace(site, steps, at, own, earlier, job)) {
      site.workers()
          .<Part>eachPartition(
              job,
              "reverting",
              Partitions.COUNT,
              retrace.weight(bad.count),
              partition -> () -> compare(retrace.read(partition), times.now(), erased.test()),
              part -> {
                Export.send(part.lines, out);
                counts[0] += part.rows;
                counts[4] += part.mendedAgain;
                counts[1] += part.contested.size();
                counts[2] += part.barred.size();
                counts[3] +=
                    part.contested.stream().map(RevertReport.Place::key).distinct().count();
                part.contested.stream().limit(SAMPLES - contested.size()).forEach(contested::add);
                part.barred.stream().limit(SAMPLES - barred.size()).forEach(barred::add);
              });
    }
    Basis nightly =
        history.wholeBuildBehind(history.get(live.version()).orElseThrow()).terms().basis();
    boolean readsSources = nightly != null && nightly.offsets() != null;
    LongPredicate known = change -> earlier.stream().anyMatch(undo -> undo.changes().test(change));
    Suspects fresh = earlier.isEmpty() ? bad : new Suspects(period, after, known, null, whole, job);
    // A job is refused for what the version records, so that leaves out what was mended before.
    boolean redoes = counts[4] > 0 || (overBuilds && counts[1] > 0);
    return new RevertReport(
        recorded(redoes || fresh.count == 0 ? bad : fresh, whole),
        bad.count,
        counts[0],
        counts[1],
        counts[3],
        contested,
        counts[2],
        barred,
        readsSources ? bad.firstOffsets.keySet().stream().limit(SAMPLES).toList() : List.of(),
        redoes || fresh.count > 0);
  }

  private Reverted recorded(Suspects changes, BuildSite site) {
    return new Reverted(
        writer,
        sources.stream().filter(changes.firstOffsets::containsKey).collect(Collectors.toSet()),
        changes.after,
        changes.through,
        overBuilds,
        site.catalog().features().contains(Features.RELEASE_5_1) ? changes.firstOffsets : null);
  }

  private static long liveSince(List<Past.Era> eras) {
    return eras.get(Ancestry.firstOf(eras.getLast().version(), eras)).position();
  }

  /** What has expired by {@code now} is not worth a build. */
  private static Part compare(List<Retrace.Outcome> outcomes, long now, Predicate<byte[]> erased) {
    var rows = new ArrayList<EncodedRow>();
    var deleted = new ArrayList<EncodedRow>();
    var contested = new ArrayList<RevertReport.Place>();
    var barred = new ArrayList<String>();
    long mendedAgain = 0;
    for (Retrace.Outcome outcome : outcomes) {
      String key = BytesJson.quote(outcome.key().key());
      EncodedRow mended = outcome.mended();
      List<byte[]> doubted = outcome.doubted();
      boolean differs = !Objects.equals(tags(outcome.actual(), now), tags(mended, now));
      if (erased.test(outcome.key().key()) || Misfits.isOverfull(mended)) {
        if (differs || doubted != null) {
          barred.add(key);
        }
        continue;
      } else if (outcome.misfit()) {
        barred.add(key);
      }
      if (doubted != null) {
        (doubted.isEmpty()
                ? Stream.of(RevertReport.Place.ROW)
                : doubted.stream().map(BytesJson::quote).sorted())
            .forEach(name -> contested.add(new RevertReport.Place(key, name)));
      }
      if (differs) {
        mendedAgain += outcome.repeated() ? 1 : 0;
        (mended == null ? deleted : rows).add(mended == null ? outcome.key() : mended);
      }
    }
    ByteArrayOutputStream lines = Export.lines(rows);
    try (JsonGenerator json = JsonStreams.generator(lines)) {
      for (EncodedRow key : deleted) {
        BytesJson.write(json.writeStartObject().writeName("key"), key.key());
        json.writeBooleanProperty("deleted", true).writeEndObject().writeRaw('\n');
      }
    }
    return new Part(lines, rows.size() + deleted.size(), contested, barred, mendedAgain);
  }

  private static @Nullable Map<?, ?> tags(@Nullable EncodedRow row, long time) {
    EncodedRow shown = row == null ? null : row.at(time);
    return shown == null ? null : LaterBuilds.tags(shown);
  }
}
