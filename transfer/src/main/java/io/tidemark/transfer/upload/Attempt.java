package io.tidemark.transfer.upload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.Partitions;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.RevertReport;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.api.publish.UploadNames;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Failures;
import io.tidemark.core.HeapShare;
import io.tidemark.core.digest.Digest;
import io.tidemark.formats.Json;
import io.tidemark.formats.table.RowSink;
import io.tidemark.formats.table.TableReader;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One try at publishing, on one origin: it uploads the rows while following the origin's events.
 */
public final class Attempt {
  /** An origin sends an event four times a second. */
  private static final Duration EVENT_PATIENCE = Duration.ofSeconds(15);

  /** Rides out an election, or a cluster that is still starting. */
  private static final Duration START_PATIENCE = Duration.ofSeconds(20);

  private static final Duration SLICE_PATIENCE = Duration.ofMinutes(1);

  /** More than this outrun an origin's disk, and each holds a block in memory. */
  private static final int MAX_THREADS = 12;

  /** The heap that a reading thread's lines and blocks need, with room for the collector. */
  private static final long THREAD_BYTES = 32 << 20;

  /** Hears of the step under way, and how much of it is done. It throws to give up. */
  public interface Watcher {
    void progress(String step, double share);
  }

  private final Origins origins;
  private final PublishRequest request;
  private final UploadPart part;
  private final UUID series;
  private final @Nullable String writer;
  private final TableReader table;
  private final Consumer<IntToLongFunction> checkParts;
  private final AtomicLongArray rows;
  private final AtomicReference<Digest> digest = new AtomicReference<>(Digest.ZERO);
  private final AtomicReference<Digest> excess = new AtomicReference<>(Digest.ZERO);
  private final Fingerprints known = new Fingerprints();
  private final AtomicLong unparsed = new AtomicLong();

  /** Null unless the rows are a merge's. */
  @Nullable Merge merge;

  private boolean takesNamed;
  private @Nullable URI server;
  private boolean turnedAway;
  private final Silences silences = new Silences(EVENT_PATIENCE, System::nanoTime);

  /**
   * @param series the same for all of a command's attempts, so that an origin ends the one before
   * @param checkParts gets the rows of each file once all are read, and throws to refuse them
   */
  public Attempt(
      Origins origins,
      PublishRequest request,
      UploadPart part,
      UUID series,
      @Nullable String writer,
      TableReader table,
      Consumer<IntToLongFunction> checkParts) {
    this.checkParts = checkParts;
    rows = new AtomicLongArray(request.files().size());
    this.origins = origins;
    this.request = request;
    this.part = part;
    this.series = series;
    this.writer = writer;
    this.table = table;
  }

  /** The origin that took it, if one did. */
  @Nullable URI server() {
    return server;
  }

  /** How many lines the origin knew, so that they were not parsed. */
  long unparsed() {
    return unparsed.get();
  }

  /** Whether it was the origin itself that said it could not go on. */
  boolean wasTurnedAway() {
    return turnedAway;
  }

  /** How its origin ended, if that has stopped. */
  Silences.Ending ending() {
    return silences.ending();
  }

  /**
   * Returns the last event, which has a "result" or an "earlier" version.
   *
   * @param before the attempt that failed, if this is not the first
   * @param usePrints whether to leave out the rows that the origin has
   * @throws UnavailableException if another attempt may do better
   */
  public JsonNode run(Duration left, @Nullable Attempt before, boolean usePrints, Watcher watcher)
      throws IOException {

    try (Reply reply = start(left, before)) {
      server = reply.server();
      var events = new BufferedReader(new InputStreamReader(reply.body(), UTF_8));
      JsonNode event = next(events);
      for (; event.has("step"); event = next(events)) {
        watcher.progress(event.path("step").asString(), 0);
      }
      if (event.has("wants")) {
        // The id has been used, so the rows are read only to show that they are the same.
        read(UploadNames.none(), 0, UploadBlock::pack);
        return Replies.tree(
            origins.callAt(reply.server(), request().query("digest", digest.get())));
      } else if (!event.has("upload")) {
        return outcome(event);
      }
      silences.begin(Duration.ofMillis(event.path("last_silence_ms").asLong(0)));
      String path = "/v1/publish/" + event.path("upload").asString();
      if (!part.isWhole() && !event.has("first_file")) {
        throw new Failure(
            server + " is of a release that would take this part for the whole table: upgrade it");
      }
      takesNamed = event.path("takes_named").asBoolean(false);
      int firstFile = event.path("first_file").asInt(0);
      try (var receivers = new Receivers(origins, reply.server(), event, part);
          var confirmation = new CommitConsent(origins, reply.server(), path)) {
        var names = new UploadNames(event.path("names").asInt(0), receivers::sendNames);
        boolean printsFirst = event.path("prints_first").asBoolean(false);
        CompletableFuture<?> learned =
            !usePrints
                ? CompletableFuture.completedFuture(0)
                : printsFirst
                    ? receivers.learn(known, 0, Partitions.COUNT)
                    : learnIfItPays(receivers);
        // Until the prints come, whole rows use a link that would be idle. But the first rows are
        // the very ones that an earlier attempt sent, and prints that are ready come at once.
        CompletableFuture<?> ready = printsFirst ? learned : CompletableFuture.completedFuture(0);
        return follow(
            events,
            ready.thenRunAsync(
                () -> upload(reply, path, names, firstFile, receivers), Thread::startVirtualThread),
            watcher,
            confirmation);
      }
    }
  }

  /**
   * Every change waits for the leader, but for only one of two followers: so one of those works,
   * and best the one that has the prints of the cut. After a failure the leader may be the only
   * origin that can.
   */
  private Reply start(Duration left, @Nullable Attempt before) {
    if (before == null && part.isWhole() && origins.urls().size() > 1) {
      for (String wish :
          request.cut() == null || request.changedOnly()
              ? List.of("follower")
              : List.of("prepared", "follower")) {
        try {
          return origins.open(request().query(wish, true).retryFor(Duration.ZERO));
        } catch (UnavailableException e) {
          // No such origin can take it just now, so another will do.
        }
      }
    }
    return origins.open(request().retryFor(Collections.min(List.of(left, START_PATIENCE))));
  }

  /** In a rewrite, prints would cost the origin a tenth of its work and save nothing. */
  private CompletableFuture<?> learnIfItPays(Receivers receivers) {
    var _ = receivers.learn(known, 0, Fingerprints.SAMPLED);
    return known
        .paying()
        .thenCompose(_ -> receivers.learn(known, Fingerprints.SAMPLED, Partitions.COUNT));
  }

  private Call request() {
    return part.on(callFor(request)).query("series", series).query("writer", writer);
  }

  static Call callFor(PublishRequest request) {
    // An older origin refuses a field that it does not know, even a null one.
    ObjectNode fields = Json.mapper().valueToTree(request);
    if (fields.get("reverted") instanceof ObjectNode reverted) {
      reverted.removeNulls();
    }
    // It also refuses a word of --force that it does not know, but passes over a parameter.
    fields.putPOJO(
        "force", request.force().stream().filter(word -> word != Guess.REVERTED).toList());
    fields.putPOJO("files", new Places(request.files()).sent());
    return Call.post(request.reverts() ? RevertReport.PATH : "/v1/publish")
        .query("force_reverted", request.force().contains(Guess.REVERTED) ? true : null)
        .query("confirms", true)
        .query("divides", true)
        .json(Json.bytes(fields.removeNulls()))
        .patience(EVENT_PATIENCE);
  }

  private long allRows() {
    return IntStream.range(0, rows.length()).mapToLong(rows::get).sum();
  }

  private JsonNode follow(
      BufferedReader events,
      CompletableFuture<Void> upload,
      Watcher watcher,
      CommitConsent confirmation)
      throws IOException {
    JsonNode event = next(events);
    for (; event.has("step"); event = next(events)) {
      if (upload.isDone()) {
        join(upload);
        watcher.progress(event.path("step").asString(), event.path("share").asDouble());
      } else {
        watcher.progress("uploading", table.progress());
      }
      if (event.has("confirm")) {
        confirmation.give();
      }
    }
    return outcome(event);
  }

  private static void join(CompletableFuture<Void> upload) throws IOException {
    try {
      upload.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException unreadable) {
        throw unreadable.getCause();
      }
      throw e.getCause() instanceof RuntimeException own ? own : e;
    }
  }

  private JsonNode next(BufferedReader events) {
    try {
      String line = events.readLine();
      if (line == null) {
        throw new EOFException("the connection ended");
      }
      return Json.mapper().readTree(line);
    } catch (IOException | JacksonException e) {
      throw new UnavailableException(server + ": " + Failures.describe(e), e);
    } finally {
      silences.end();
    }
  }

  private JsonNode outcome(JsonNode event) {
    if (!event.has("error")) {
      return event;
    }
    turnedAway = true;
    String message =
        new Places(part.isWhole() ? request.files() : List.of())
            .spell(event.path("message").asString(""));
    JsonNode spelled = message.isEmpty() ? event : ((ObjectNode) event).put("message", message);
    var refusal = RefusedException.of(event.path("status").asInt(), Json.bytes(spelled));
    throw refusal.status() < 500
        ? refusal
        : new UnavailableException(server + ": " + refusal.getMessage(), refusal);
  }

  private void upload(
      Reply started, String path, UploadNames names, int firstFile, Receivers receivers) {
    try {
      read(names, firstFile, receivers::send);
      if (merge != null && takesNamed) {
        var block = new UploadBlock();
        merge.sendNamed(block, receivers::send);
        excess.accumulateAndGet(block.excess(), Digest::plus);
      }
    } catch (UnavailableException | CancellationException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      withdraw(started, path);
      throw e instanceof IOException unreadable
          ? new UncheckedIOException(unreadable)
          : (RuntimeException) e;
    }
    receivers.drain();
    send(
        started,
        Call.post(path + "/end")
            .query("rows", allRows())
            .query("digest", digest.get())
            .query("excess", excess.get()));
  }

  /** The files are at fault, so the origin need keep nothing for a retry. */
  private void withdraw(Reply started, String path) {
    try {
      send(started, Call.of("DELETE", path));
    } catch (UnavailableException | RefusedException e) {
      // The rows go after some minutes anyway.
    }
  }

  private void read(UploadNames names, int firstFile, Consumer<UploadBlock> sender)
      throws IOException {
    table.read(
        Math.clamp(
            HeapShare.FILES.bytes() / THREAD_BYTES,
            1,
            Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors())),
        () -> new Sender(new UploadBlock(known, names), firstFile, sender));
    checkParts.accept(rows::get);
  }

  private byte[] send(Reply started, Call call) {
    return origins.callAt(
        started.server(), part.on(call).patience(SLICE_PATIENCE).retryFor(Duration.ZERO));
  }

  private final class Sender implements RowSink {
    private final UploadBlock block;
    private final int firstFile;
    private final Consumer<UploadBlock> sender;
    private final long[] counts = new long[rows.length()];

    private long knownLines;

    Sender(UploadBlock block, int firstFile, Consumer<UploadBlock> sender) {
      this.block = block;
      this.firstFile = firstFile;
      this.sender = sender;
    }

    @Override
    public void row(int file, long place, byte[] row, int length) {
      block.add(firstFile + file, place, row, length);
      added(file);
    }

    @Override
    public boolean takesUnparsed(int file, long place, byte[] line, int offset, int length) {
      boolean isKnown = block.addIfKnown(firstFile + file, place, line, offset, length);
      if (isKnown) {
        knownLines++;
        added(file);
      }
      return isKnown;
    }

    @Override
    public void deletion(int file, long place, byte[] key) {
      block.addDeletion(firstFile + file, place, key);
      added(file);
    }

    private void added(int file) {
      counts[file]++;
      if (block.isFull()) {
        flush();
      }
    }

    private void flush() {
      sender.accept(block);
    }

    @Override
    public void finish() {
      flush();
      IntStream.range(0, counts.length).forEach(file -> rows.addAndGet(file, counts[file]));
      unparsed.addAndGet(knownLines);
      digest.accumulateAndGet(block.digest(), Digest::plus);
      excess.accumulateAndGet(block.excess(), Digest::plus);
    }
  }
}
