package io.tidemark.server.routes;

import io.tidemark.api.publish.PublishRequest;
import io.tidemark.formats.Json;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.Request;
import io.tidemark.origin.control.Consent;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The answer to one command of a {@link Party}, as lines of JSON. */
record PublishEvents(
    BuildSite site, Party party, int uploader, Request request, OutputStream out, HungDisk disk) {
  static final Duration INTERVAL = Duration.ofMillis(250);

  /** How long the parts of a build wait for one more to start. */
  private static final Duration GATHERING = Duration.ofMinutes(10);

  /** Returns after the last event, or once the command has gone. */
  void stream(PublishRequest asked, BooleanSupplier leads) throws IOException {
    while (!awaitAny(party.whole)) {
      ApiException end = whyNotWait(asked, leads);
      if (end != null) {
        send(failure(end));
        return;
      }
      send(
          new Job.Progress(
              "waiting for part %s of %d".formatted(party.missing(), party.size()), 0));
    }
    open();
    follow();
  }

  private @Nullable ApiException whyNotWait(PublishRequest asked, BooleanSupplier leads) {
    if (!request.isConnected() || !leads.getAsBoolean()) {
      return ApiException.unavailable("this origin no longer leads");
    } else if (site.versions().history().withId(asked.id()).isPresent() && !asked.dryRun()) {
      // The other parts may have heard so, and will not come.
      return ApiException.unavailable("a version has taken this id meanwhile");
    } else if (party.sinceLastJoined().compareTo(GATHERING) > 0) {
      return new ApiException(
          409,
          "part_missing",
          "no command has come for part %s of %d: all parts must run at the same time"
              .formatted(party.missing(), party.size()));
    }
    return null;
  }

  private void open() throws IOException {
    // A command of 0.4.1 takes no event before the upload's name, and a refusal as the answer
    // itself.
    boolean quiet = party.size() == 1 && !site.remote().isPlaced();
    while (!awaitAny(party.opened)) {
      endIfDiskHangs();
      if (!quiet) {
        send(party.job.progress());
      }
    }
    if (!party.opened.isCompletedExceptionally()) {
      var event = new LinkedHashMap<>(party.opened.join());
      event.putAll(
          Json.object(
              "first_file", party.firstFileOf(uploader), "last_silence_ms", LastSilence.MILLIS));
      send(event);
    } else if (quiet) {
      throw Errors.explain(party.opened.exceptionNow());
    }
  }

  private void follow() throws IOException {
    Consent consent = party.job.consent();
    for (int put = 0; request.isConnected(); ) {
      CompletableFuture<?> next = consent.nextQuestion();
      int question = consent.question();
      if (question > put && party.confirms(uploader)) {
        send(Json.object("step", party.job.progress().step(), "share", 0, "confirm", question));
        put = question;
      }
      awaitAny(party.last, next);
      endIfDiskHangs();
      if (party.last.isDone()) {
        send(party.last.join());
        return;
      }
      send(party.job.progress());
    }
  }

  /** The build's own thread is stuck, so the answer comes from here. */
  private void endIfDiskHangs() {
    if (disk.hasLasted()) {
      var error = ApiException.unavailable("this origin's disk does not answer");
      party.job.cancel();
      party.opened.completeExceptionally(error);
      party.last.complete(failure(error));
    }
  }

  /** False if none has ended by the time of the next event. */
  private static boolean awaitAny(CompletableFuture<?>... futures) {
    return CompletableFuture.anyOf(futures)
        .handle((_, _) -> true)
        .completeOnTimeout(false, INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  static Map<String, @Nullable Object> failure(ApiException error) {
    return Json.object(
        "status", error.status(), "error", error.code(), "message", error.getMessage());
  }

  private void send(Object event) throws IOException {
    out.write(Json.bytes(event));
    out.flush();
  }
}
