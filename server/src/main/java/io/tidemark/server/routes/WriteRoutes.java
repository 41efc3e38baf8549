package io.tidemark.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.api.write.Confirmation;
import io.tidemark.api.write.LineMessage;
import io.tidemark.api.write.Receipt;
import io.tidemark.api.write.Submission;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Limits;
import io.tidemark.core.Node;
import io.tidemark.core.Point;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.SourcePast;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.Metrics;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.LineService;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.node.http.Rights;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.consensus.RaftGroup;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.ledger.Moment;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.origin.ledger.Source;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The HTTP side of writing. */
public final class WriteRoutes {
  /** Long enough to span an election, so that most callers never see one. */
  private static final Duration DEADLINE = Duration.ofSeconds(3);

  /** JSON spells the largest write in more bytes than it counts as. */
  static final int JSON_BYTES = 4 * Limits.WRITE_BYTES;

  private static final String COPIES = "/v1/copies";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final WriteIntake intake = new WriteIntake(this::submit);
  private final WriteMetrics metrics = new WriteMetrics();
  private final Consensus member;
  private final BooleanSupplier isAdopting;
  private final BooleanSupplier hasRelease5;
  private final Function<Proposal, @Nullable Proposal> screen;
  private final Supplier<@Nullable String> awaited;
  private final Interceptor first;

  /** Sees each proposal before the screen does, and hands it on now or later. */
  public interface Interceptor {
    CompletableFuture<Outcome> pass(
        Proposal proposal, Function<Proposal, CompletableFuture<Outcome>> next);
  }

  /** The writes that come alike as a {@code POST} and on a line, by path. */
  private final Map<String, Kind> kinds =
      Map.of(
          "/v1/changes",
          measured(this::changes),
          BookmarkedWrite.PATH,
          measured((door, _, body, hold) ->
              intake
                  .submit(body, false, hold, bytes -> door.apply(WriteBody.fromBookmarked(bytes)))
                  .thenApply(WriteRoutes::bookmarked)),
          COPIES,
          measured((door, _, body, hold) ->
              intake
                  .submit(body, false, hold, bytes -> door.apply(CopyBody.fromBytes(bytes)))
                  .thenApply(WriteRoutes::positions)),
          "/v1/writers",
          (_, type, body, _) -> openWriter(type, body));

  /** Parses and submits one kind of write, without waiting. */
  private interface Kind {
    CompletableFuture<Response> answer(
        UnaryOperator<Proposal.Save> door,
        @Nullable String contentType,
        byte[] body,
        LongConsumer hold);
  }

  public WriteRoutes(Consensus member) {
    this(
        member,
        () -> null,
        (proposal, next) -> next.apply(proposal),
        proposal -> proposal,
        () -> false,
        () -> false);
  }

  /**
   * {@code awaited} names whatever else writes must wait for, or gives null. {@code screen} gives a
   * proposal as it may be saved, or null if it cannot tell yet.
   */
  public WriteRoutes(
      Consensus member,
      Supplier<@Nullable String> awaited,
      Interceptor first,
      Function<Proposal, @Nullable Proposal> screen,
      BooleanSupplier isAdopting,
      BooleanSupplier hasRelease5) {
    this.hasRelease5 = hasRelease5;
    this.isAdopting = isAdopting;
    this.first = first;
    this.screen = screen;
    this.awaited = awaited;
    this.member = member;
  }

  private Kind measured(Kind kind) {
    return (door, type, body, hold) -> metrics.measure(() -> kind.answer(door, type, body, hold));
  }

  public void register(Metrics all) {
    metrics.register(all);
  }

  public void addTo(HttpServer server) {
    server.require(this::requireOwnLog);
    kinds.forEach((path, kind) ->
        server.post(
            path,
            path.equals(COPIES) ? Permission.ADMIN : Permission.WRITE,
            request -> {
              String type = request.header("Content-Type");
              byte[] body = request.bytes(bodyBytes(path, type), intake.roomCheck());
              var door = door(request.caller(), request.rights());
              return withLeader(kind.answer(door, type, body, request::hold).get());
            }));
    member.onLeaderChange(
        server.lines(Permission.WRITE, new OnLines(UnaryOperator.identity()))::announce);
    server.get(
        Submission.LOG_ID_PATH,
        Permission.OBSERVE,
        _ -> Response.of("text/plain", (ownLog() + "\n").getBytes(UTF_8)));
    server.get("/v1/sources", Permission.OBSERVE, _ -> sources());
    server.post("/v1/sources/retire", Permission.ADMIN, this::retire);
    new SetAsideRoutes(this).addTo(server);
  }

  /** Holds a parsed write to its caller's rights, and gives it the caller's name. */
  private static UnaryOperator<Proposal.Save> door(String caller, Rights rights) {
    return save -> {
      Copying.checkWrite(rights, save.claim());
      return save.by(caller);
    };
  }

  /** An address can pass to another cluster, so any request may say which log it is meant for. */
  private void requireOwnLog(Request request) {
    String meant = request.header(Submission.LOG_HEADER);
    if (meant != null && !meant.equalsIgnoreCase(ownLog().toString())) {
      requireNotDropped();
      throw new ApiException(
          421,
          "wrong_log",
          "it belongs to another cluster, with log %s and not %s".formatted(ownLog(), meant));
    }
  }

  /** The log that is meant may be that of a new table of this name. */
  private void requireNotDropped() {
    RaftGroup group = member.group();
    if (group.directory().tables().stream().anyMatch(table -> table.logId().equals(ownLog()))) {
      ControlAnswers.await(group.nextTick());
    }
    if (group.directory().dropped().contains(ownLog())) {
      throw ApiException.unavailable("this origin has yet to close a dropped table; try again");
    }
  }

  private UUID ownLog() {
    UUID own = member.logId();
    if (own == null) {
      throw ApiException.unavailable("this origin has no log yet; try another");
    }
    return own;
  }

  private final class OnLines implements LineService {
    private final UnaryOperator<Proposal.Save> door;

    OnLines(UnaryOperator<Proposal.Save> door) {
      this.door = door;
    }

    @Override
    public LineService calledBy(String caller, Rights rights) {
      return new OnLines(door(caller, rights));
    }

    @Override
    public void requireReady() {
      requireCaughtUp(member);
    }

    @Override
    public LineMessage.Standing standing() {
      RestorePoint seed = RestorePoint.ofRestore(member.seed());
      return new LineMessage.Standing(
          Objects.requireNonNull(member.logId()),
          member.term(),
          member.isLeader(),
          seed == null ? null : new LineMessage.Former(seed.formerLog(), seed.formerPosition()),
          member.membership().urls(),
          seed == null && member.seed() != null,
          member.members().voters().size() == 1 && !isAdopting.getAsBoolean());
    }

    @Override
    public int bodyBytes(LineMessage.Head head) {
      if (!kinds.containsKey(head.path())) {
        throw new ApiException(404, "not_found", "a line carries only writes");
      }
      return WriteRoutes.bodyBytes(head.path(), head.contentType());
    }

    @Override
    public CompletableFuture<Response> answer(
        LineMessage.Head head, byte[] body, LongConsumer hold) {
      return Objects.requireNonNull(kinds.get(head.path()))
          .answer(door, head.contentType(), body, hold);
    }
  }

  private static int bodyBytes(String path, @Nullable String contentType) {
    boolean json = path.equals("/v1/changes") && !Submission.CONTENT_TYPE.equals(contentType);
    return json ? JSON_BYTES : Limits.BATCH_BYTES;
  }

  private CompletableFuture<Response> changes(
      UnaryOperator<Proposal.Save> door,
      @Nullable String contentType,
      byte[] body,
      LongConsumer hold) {
    return Submission.CONTENT_TYPE.equals(contentType)
        ? submission(door, body, hold, intake, member.askedMillis())
        : json(door, body, hold, intake);
  }

  /** Answers a write in JSON. */
  public static CompletableFuture<Response> json(
      UnaryOperator<Proposal.Save> door, byte[] body, LongConsumer hold, WriteIntake intake) {
    return intake
        .submit(body, true, hold, bytes -> door.apply(WriteBody.fromJson(bytes)))
        .thenApply(WriteRoutes::withEpoch);
  }

  /** Answers the body of a {@code Writer}'s request. */
  public static CompletableFuture<Response> submission(
      UnaryOperator<Proposal.Save> door,
      byte[] body,
      LongConsumer hold,
      WriteIntake intake,
      int askedMillis) {
    return intake
        .submit(
            body,
            false,
            hold,
            bytes -> door.apply(WriteBody.fromSubmission(Submission.fromBytes(bytes))))
        .thenApply(outcome ->
            Response.of(
                Response.BINARY,
                new Confirmation(receipt(outcome), epoch(outcome), askedMillis).toBytes()));
  }

  Response save(Proposal.Save save) throws Exception {
    return withLeader(positions(submit(save).get()));
  }

  private static Response positions(Outcome outcome) {
    return Response.json(range(receipt(outcome)));
  }

  /** The epoch is text, as many readers of JSON would round a number of 64 bits. */
  private static Response withEpoch(Outcome outcome) {
    Map<String, @Nullable Object> fields = range(receipt(outcome));
    long epoch = epoch(outcome);
    fields.put("epoch", epoch == 0 ? null : HexFormat.of().toHexDigits(epoch));
    return Response.json(fields);
  }

  private static Map<String, @Nullable Object> range(Receipt receipt) {
    return Json.object("first", receipt.after() + 1, "last", receipt.after() + receipt.count());
  }

  private static long epoch(Outcome outcome) {
    return outcome instanceof Outcome.Saved saved ? saved.epoch() : 0;
  }

  private static Response bookmarked(Outcome outcome) {
    return outcome instanceof Outcome.Answered bookmark
        ? binary(out -> out.bool(false).raw(bookmark.answer()))
        : binary(out -> receipt(outcome).encode(out.bool(true)));
  }

  private CompletableFuture<Response> openWriter(@Nullable String contentType, byte[] body) {
    var kept =
        Submission.CONTENT_TYPE.equals(contentType) && body.length > 0
            ? Confirmation.Place.fromBytes(body)
            : null;
    CompletableFuture<String> id =
        submit(new Proposal.OpenWriter(RANDOM.nextLong() | 1)).thenApply(WriteRoutes::writerId);
    if (kept == null) {
      return id.thenApply(writer -> Response.json(Json.object("writer", writer)));
    }
    return id.thenCompose(writer ->
        member
            .current()
            .handle((_, failure) -> {
              if (failure != null) {
                throw ApiException.unavailable("this origin is behind its log; try another");
              }
              return Response.json(Json.object("writer", writer, "lost", isLost(kept)));
            }));
  }

  /** Null if the log no longer tells. */
  private @Nullable Boolean isLost(Confirmation.Place place) {
    Cursors now = member.cursors(0);
    if (now.position() < place.position()) {
      return true;
    }
    EpochHistory confirmed = EpochHistory.of(new Point(place.epoch(), 0), place.position());
    return switch (now.history().relate(confirmed)) {
      case ANCESTOR -> false;
      case DESCENDANT, FORKED -> true;
      case UNKNOWN -> null;
    };
  }

  private static String writerId(Outcome outcome) {
    if (outcome instanceof Outcome.Answered answered) {
      return new String(answered.answer(), UTF_8);
    }
    throw error((Outcome.Refused) outcome);
  }

  private static Response binary(Consumer<Encoder> body) {
    var out = new Encoder();
    body.accept(out);
    return Response.of(Response.BINARY, out.toBytes());
  }

  /** With all that was saved before the call. */
  List<Source> currentSources() {
    requireOpen();
    ControlAnswers.await(member.current());
    return member.sources();
  }

  /** For a write, which cannot go under its ticket, as the leader must check its changes. */
  void requireOpenTicket(Request request) throws Exception {
    Proposal probe =
        TicketRoutes.under(request, new Proposal.Command(new Command.Barrier().toBytes()));
    if (submit(probe).get() instanceof Outcome.Refused refused) {
      throw error(refused);
    }
  }

  private Response sources() {
    List<Source> sources = currentSources();
    long now = member.wallMillis();
    Map<String, SourcePast> starts = member.starts();
    var all =
        sources.stream()
            .map(source -> json(source, starts.getOrDefault(source.name(), SourcePast.NONE), now));
    return Response.json(
        Json.object(
            "sources",
            all.toList(),
            "time_ms",
            member.proofs().datingMillis(),
            "release_5",
            hasRelease5.getAsBoolean() || member.isTimeHeld()));
  }

  private Response retire(Request request) throws Exception {
    String name = WriteBody.checkedName("source", request.requiredQuery("name"));
    requireOpen();
    ControlAnswers.await(member.current());
    if (!request.queryFlag("source")) {
      refuseNamesakes(name);
    }
    if (member.proofs().feed(name).filter(feed -> feed.sources().isEmpty()).isPresent()) {
      // The ledger retires a feed that has a source's name only if it lists that source.
      submit(TicketRoutes.under(request, new Proposal.Proof(name, List.of(name), Moment.NONE)))
          .get();
    }
    if (submit(TicketRoutes.under(request, new Proposal.Retire(name))).get()
        instanceof Outcome.Refused refused) {
      throw error(refused);
    }
    return Response.json(Json.object("retired", name));
  }

  /** The ledger takes such a name for the source, and would leave the feed. */
  private void refuseNamesakes(String name) {
    var feed = member.proofs().feed(name).orElse(null);
    if (feed != null
        && !feed.sources().contains(name)
        && ((!feed.sources().isEmpty()
                && member.sources().stream().anyMatch(source -> source.name().equals(name)))
            || member.proofs().feeds().stream()
                .anyMatch(other -> other.sources().contains(name)))) {
      throw new ApiException(
          409,
          "ambiguous_name",
          "%s names both a feed and a source outside it, so neither was retired. For the source, add --source, or source=true over HTTP. For the feed, give its own sources: %s"
              .formatted(name, String.join(" ", feed.sources())));
    }
  }

  private Map<String, @Nullable Object> json(Source source, SourcePast start, long nowMillis) {
    String formerFeed = source.retired() ? member.proofs().formerFeedOf(source.name()) : "";
    return Json.object(
        "name",
        source.name(),
        "offset",
        source.offset(),
        "position",
        source.position(),
        "last_contact",
        Instant.ofEpochMilli(source.contactMillis()).toString(),
        "silent_ms",
        nowMillis - source.contactMillis(),
        "set_aside",
        source.setAside(),
        "identity",
        source.identity().isEmpty() ? null : source.identity(),
        "retired",
        source.retired(),
        "retired_from",
        formerFeed.isEmpty() ? null : formerFeed,
        "unresolved",
        source.unresolved(),
        "passed_over",
        source.passedOver().byName(),
        "generation",
        source.timeline().generation(),
        "started_by",
        start.startedBy() == SourcePast.LACKING ? -1 : start.startedBy(),
        "started_at",
        start.floor(),
        "reused",
        start.reused(),
        "replayed",
        start.replayed(),
        "elections",
        start.elections(),
        "mark",
        source.timeline().mark().isEmpty() ? null : source.timeline().mark());
  }

  CompletableFuture<Outcome> submit(Proposal proposal) {
    requireOpen();
    return first.pass(proposal, this::submitScreened);
  }

  private CompletableFuture<Outcome> submitScreened(Proposal proposal) {
    Proposal screened = screen.apply(proposal);
    if (screened == null) {
      throw ApiException.unavailable("this origin is reading the list of erased keys; try another");
    }
    return member.submit(screened, DEADLINE);
  }

  static void requireCaughtUp(Consensus member) {
    String own = member.waitingFor();
    if (own != null) {
      throw ApiException.unavailable("this origin is waiting for " + own + "; try another");
    }
  }

  private void requireOpen() {
    requireCaughtUp(member);
    String shared = awaited.get();
    if (shared != null) {
      throw new ApiException(429, "seeding", "the cluster is waiting for " + shared)
          .header("Retry-After", "1");
    }
  }

  private Response withLeader(Response response) {
    Node leader = member.leader();
    return leader == null || leader.http().isEmpty()
        ? response
        : response.withHeader(Submission.LEADER_HEADER, leader.http());
  }

  private static Receipt receipt(Outcome outcome) {
    if (outcome instanceof Outcome.Saved saved) {
      return saved.receipt();
    }
    throw error((Outcome.Refused) outcome);
  }

  private static ApiException withFaults(ApiException error, List<Receipt.Fault> faults) {
    var named =
        faults.stream()
            .map(each ->
                Json.object(
                    "change", each.change(), "error", each.code(), "message", each.message()))
            .toList();
    return named.isEmpty() ? error : error.with("faults", named);
  }

  /** The refusal as HTTP gives it. */
  public static ApiException error(Outcome.Refused refused) {
    Outcome.Reason reason = refused.reason();
    var error = new ApiException(reason.status(), reason.code(), refused.message());
    return switch (reason) {
      case SKIPPED_NUMBER, REUSED_NUMBER, NUMBER_TOO_OLD ->
          error.with("next_seq", refused.number());
      case WRITER_EXPIRED ->
          refused.number() == 0 ? error : error.with("next_seq", refused.number());
      case WRITER_NOT_COPIED ->
          refused.number() == 0 ? error : error.with("copied_seq", refused.number());
      case WRONG_OFFSET -> error.with("offset", refused.number());
      case NOT_A_NUMBER, OVERFLOW, ROW_TOO_LARGE, KEY_ERASED ->
          withFaults(error.with("change", refused.number()), refused.faults());
      case BUSY, TABLE_BEHIND, COPY_BEHIND, DISK_FULL, SEEDING, RATE_LIMITED ->
          error.header("Retry-After", "1");
      case WRONG_IDENTITY,
          NO_SUCH_SOURCE,
          NOT_EMPTY,
          IDENTITY_TAKEN,
          NOT_SET_ASIDE,
          ALREADY_BUILT,
          TICKET_ENDED,
          FOLLOWED_TWICE,
          TAKEN_OVER,
          TIMESTAMP_SPELLING,
          OUTDATED_WRITE,
          RESENT_LATE,
          WRITER_BLOCKED,
          TABLE_FROZEN,
          TABLE_FULL,
          TOO_MANY_WRITERS,
          TOO_MANY_SOURCES,
          TABLE_EXISTS,
          TOO_MANY_TABLES,
          NO_LEADER,
          UNKNOWN_OUTCOME ->
          error;
    };
  }
}
