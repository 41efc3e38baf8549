package io.tidemark.follow;

import io.tidemark.api.write.Copy;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.client.write.WriteSender;
import io.tidemark.core.Epoch;
import io.tidemark.core.Write;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.TakeoverStatus;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.WholeLines;
import io.tidemark.transfer.backup.Seeding;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Saves the followed log here, piece by piece. For one thread. */
final class Copier {
  private static final Duration RETRY_LIMIT = Duration.ofSeconds(10);

  private final Upstream upstream;
  private final Origins origins;
  private final WriteSender writeSender;
  private final ClusterFollower.Options options;
  private final FileBookmarks bookmarks;
  private final RunBookmarks runs;
  private final Reaches reaches;
  private final NamedWriters writers;
  private final TakeoverStatuses standings;

  private List<TakeoverStatus> present = List.of();
  private @Nullable List<TakeoverStatus> sent;
  private Place place;

  /**
   * @param place the end of what is saved here of the followed log
   */
  Copier(
      Upstream upstream,
      Origins origins,
      WriteSender writeSender,
      Place place,
      ClusterFollower.Options options) {
    var here = new Upstream(origins);
    Upstream.Look own = here.look();
    standings = new TakeoverStatuses(here.followedStandings(own), own.sources());
    reaches = new Reaches(own.sources());
    writers = new NamedWriters(upstream, own);
    this.upstream = upstream;
    this.writeSender = writeSender;
    this.place = place;
    this.options = options;
    this.origins = origins;
    bookmarks = new FileBookmarks(upstream);
    runs = new RunBookmarks(upstream, here);
  }

  NamedWriters writers() {
    return writers;
  }

  RunBookmarks runs() {
    return runs;
  }

  FileBookmarks bookmarks() {
    return bookmarks;
  }

  Place place() {
    return place;
  }

  /**
   * Copies through the end of a write that the look saw. If this throws, the position is unknown:
   * make another copier.
   *
   * @param repeatsWait whether to stop at a write that reuses an offset, as a table is being
   *     published here that would count it as held
   */
  void copy(Upstream.Look look, long through, boolean repeatsWait) throws IOException {
    long position = place.position();
    if (!place.hasChain() && position <= look.head()) {
      place = Place.find(position, upstream, look);
    }
    if (through > position) {
      // A look's sources are older than its head, and say nothing of later offsets.
      Upstream.Look later = upstream.look();
      present = upstream.standings(later);
      var stretch =
          new FollowedRange(piece -> {
            if (repeatsWait && piece.stream().anyMatch(LoggedChange::repeated)) {
              throw new UnavailableException(
                  "a record with an old offset waits for the new table", null);
            }
            save(look, later.sources(), piece);
          });
      try (Reply log = upstream.log(look, position, through)) {
        // Only now, or the origin could go back between the check and the changes.
        noteEpochs(look, place.require(upstream, look));
        LoggedChange.forEach(WholeLines.exactly(through - position, log.body()), stretch::add);
      }
      stretch.finish();
      if (writers.areDue(place.position())) {
        save(look, later.sources(), List.of());
      }
    } else {
      place.require(upstream, look);
      present = upstream.standings(look);
      if (bookmarks.areDue(position)
          || runs.areDue(position)
          || writers.areDue(position)
          || !present.equals(sent)
          || reaches.areDue(look, position)) {
        save(look, look.sources(), List.of());
      }
    }
  }

  private void save(Upstream.Look look, List<Upstream.Source> later, List<LoggedChange> piece) {
    long position = place.position();
    long through = position + piece.size();
    if (!piece.isEmpty() && piece.getLast().position() != through) {
      throw new Failure("the followed log has a gap after position " + position);
    }
    List<Write> writes = FollowedRange.writes(piece);
    Place end = piece.isEmpty() ? place : Place.after(piece);
    List<Cursors.Writer> numbers = writers.take(piece, through);
    List<TakeoverStatus> due = standings.take(look, later, present, through);
    var copy =
        new Copy(
            look.log(),
            position,
            through,
            writers.mark(end),
            reaches.take(look, later, piece, through),
            writes,
            Stream.concat(
                    bookmarks.take(piece, through).stream(), runs.take(piece, through).stream())
                .toList(),
            options.allowDoubles(),
            due.equals(sent) ? null : due,
            numbers,
            reaches.takeRetired(later, through));
    writeSender.deliver(
        Call.post("/v1/copies").body(Call.BINARY, copy.toBytes()),
        writeSender.nanos() + RETRY_LIMIT.toNanos(),
        () -> {});
    place = end;
    sent = due;
    if (runs.areLeft()) {
      save(look, later, List.of());
    }
  }

  /** Before their changes are copied, so that a list of erased keys here names their history. */
  private void noteEpochs(Upstream.Look look, List<Epoch> begun) {
    if (!begun.isEmpty()) {
      Seeding.startRestore(
          origins, Copy.SEED, look.log(), 0, Cursors.none(place.position()).withEpochs(begun));
    }
  }
}
