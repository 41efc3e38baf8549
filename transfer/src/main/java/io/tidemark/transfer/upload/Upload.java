package io.tidemark.transfer.upload;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.table.TableFile;
import io.tidemark.formats.table.TableOptions;
import io.tidemark.formats.table.TableReader;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Publishes a table's files, trying again when a connection or an origin fails. */
public final class Upload {
  /** For a table that must be copied however large it is. Each step still notices a stall. */
  public static final Duration NO_TIMEOUT = Duration.ofDays(365);

  private static final int ATTEMPTS = 5;

  /** Time enough for a supervisor to restart an origin. */
  private static final Duration RESTART = Duration.ofSeconds(15);

  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  private final Origins origins;
  private final Duration timeout;
  private final String advice;
  private final Consumer<String> progress;
  private final long startNanos = System.nanoTime();
  private long reportedNanos = startNanos;
  private @Nullable String writer;
  private @Nullable Merge merge;

  /** {@code advice} says what to do if it ends with its outcome unknown. */
  public Upload(Origins origins, Duration timeout, String advice, Consumer<String> progress) {
    this.origins = origins;
    this.timeout = timeout;
    this.advice = advice;
    this.progress = progress;
  }

  /** Names the publisher, unless its certificate does. */
  public Upload by(@Nullable String name) {
    writer = name;
    return this;
  }

  /** Also tells the origin what this merge's lines name. */
  public Upload of(@Nullable Merge lines) {
    merge = lines;
    return this;
  }

  /** Returns the last event, which has a "result" or an "earlier" version. */
  public JsonNode publish(PublishRequest request, List<TableFile> files, TableOptions options)
      throws IOException {
    return publish(request, UploadPart.WHOLE, files, options);
  }

  /** The event with the "earlier" version, if a merge of the same lines has used this id. */
  public Optional<JsonNode> findEarlier(PublishRequest merge) {
    return Optional.of(Replies.tree(origins.call(Attempt.callFor(merge).query("only_asks", true))))
        .filter(event -> event.has("earlier"));
  }

  /** As {@link #publish(PublishRequest, List, TableOptions)}, for one part's files. */
  public JsonNode publish(
      PublishRequest request, UploadPart part, List<TableFile> files, TableOptions options)
      throws IOException {
    List<Path> parts =
        request.checksParts() ? files.stream().map(TableFile::path).toList() : List.of();
    UUID series = UUID.randomUUID();
    Attempt before = null;
    int stayedDown = 0;
    var died = new HashSet<URI>();
    for (int number = 1; ; number++) {
      var attempt =
          new Attempt(
              origins,
              part.isWhole() && NumberedParts.endShort(files)
                  ? request.forcing(Guess.PARTS)
                  : request,
              part,
              series,
              writer,
              new TableReader(files, options),
              rows -> NumberedParts.check(parts, rows));
      attempt.merge = merge;
      try {
        // Should two rows share a print, or a snapshot be unreadable, the last try does without.
        JsonNode last = attempt.run(left(), before, number < ATTEMPTS, this::report);
        if (attempt.unparsed() > 0) {
          progress.accept(
              "%,d lines were as in the cut's export, and needed no parsing"
                  .formatted(attempt.unparsed()));
        }
        return last;
      } catch (UnavailableException e) {
        URI failed = attempt.server();
        if (failed == null && number == 1) {
          throw e;
        } else if (failed == null || number == ATTEMPTS) {
          throw unknown(String.valueOf(e.getMessage()));
        }
        progress.accept("starting again, after " + e.getMessage());
        List<URI> urls = origins.urls();
        // An origin that was merely cut off has the rows so far, so it gets a second chance.
        boolean moveOn =
            attempt.wasTurnedAway() || (before != null && failed.equals(before.server()));
        if (!attempt.wasTurnedAway() && refusesConnections(failed, Duration.ofMillis(200))) {
          if (attempt.ending() == Silences.Ending.FROM_WITHIN) {
            throw suspected(failed);
          } else if (!died.add(failed)) {
            throw unknown(
                failed
                    + " has stopped twice while it took this build, so no other origin is given it. See that origin's log");
          }
          // The build may be the cause, and must then cost the cluster no second origin.
          moveOn = refusesConnections(failed, Collections.min(List.of(left(), RESTART)));
          if (moveOn && attempt.ending() == Silences.Ending.UNKNOWN) {
            throw suspected(failed);
          } else if (moveOn && ++stayedDown > 1) {
            throw unknown(
                failed
                    + " is the second origin that stopped while it took this build and stayed down, so no other is given it. See their logs");
          }
        }
        origins.prefer(
            urls.get((urls.indexOf(failed) + (moveOn ? 1 : 0)) % urls.size()).toString());
        before = attempt;
      }
    }
  }

  private Failure suspected(URI origin) {
    return unknown(
        origin
            + " stopped while it took this build, which may be the cause, so no other origin is given it. See that origin's log");
  }

  private boolean refusesConnections(URI origin, Duration throughout) {
    try {
      origins.callAt(
          origin, Call.get("/v1/versions").patience(Duration.ofSeconds(1)).retryFor(throughout));
      return false;
    } catch (UnavailableException | RefusedException e) {
      return Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
          .anyMatch(ConnectException.class::isInstance);
    }
  }

  private void report(String step, double share) {
    if (!left().isPositive()) {
      throw unknown("the time ran out while " + step);
    }
    if (System.nanoTime() - reportedNanos >= PROGRESS_INTERVAL.toNanos()) {
      reportedNanos = System.nanoTime();
      progress.accept(share > 0 ? "%s: %.0f%%".formatted(step, 100 * share) : step);
    }
  }

  /** What remains of the timeout. */
  public Duration left() {
    return timeout.minusNanos(System.nanoTime() - startNanos);
  }

  private Failure unknown(String problem) {
    return new Failure(problem + ". " + advice);
  }
}
