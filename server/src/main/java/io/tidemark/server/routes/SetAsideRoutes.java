package io.tidemark.server.routes;

import io.tidemark.api.write.Copy;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.source.Unusable;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Json;
import io.tidemark.formats.JsonStreams;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.SetAside;
import io.tidemark.origin.ledger.Source;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Shows the records that feeds could not use, and lets an operator replay or dismiss them. */
final class SetAsideRoutes {
  private static final int IDS_BYTES = 1 << 20;

  private final WriteRoutes writes;

  SetAsideRoutes(WriteRoutes writes) {
    this.writes = writes;
  }

  void addTo(HttpServer server) {
    server.get("/v1/set-aside", Permission.READ, _ -> list());
    server.post("/v1/set-aside/replay", Permission.ADMIN, this::replay);
    server.post("/v1/set-aside/dismiss", Permission.ADMIN, this::dismiss);
  }

  private Response list() {
    List<Source> sources = writes.currentSources();
    return Response.streaming(
        Response.JSON,
        body -> {
          try (var out = JsonStreams.generator(body)) {
            out.writeStartObject().writeArrayPropertyStart("records");
            sources.forEach(source -> source.kept().forEach(kept -> write(out, source, kept)));
            out.writeEndArray().writeEndObject();
          }
        });
  }

  private static void write(JsonGenerator out, Source source, SetAside.Kept kept) {
    Unusable record = kept.record();
    out.writeStartObject().writeNumberProperty("id", kept.id());
    out.writeStringProperty("source", source.name());
    out.writeNumberProperty("offset", record.offset()).writeNumberProperty("last", record.last());
    out.writeNumberProperty("records", record.records());
    out.writeStringProperty("error", record.error());
    out.writeStringProperty("message", record.message());
    if (record.key() != null) {
      BytesJson.write(out.writeName("key"), record.key());
    }
    if (record.value() != null) {
      BytesJson.write(out.writeName("value"), record.value());
    }
    out.writeEndObject();
  }

  /**
   * The changes take the record's own offset, so that a build which has read past it counts as
   * holding them.
   */
  private Response replay(Request request) throws Exception {
    long id = request.queryLong("id");
    byte[] body = request.bytes(WriteRoutes.JSON_BYTES);
    request.hold(WriteIntake.mostBytes(body, true));
    List<Change> changes = WriteBody.onlyChanges(body);
    List<Source> sources = writes.currentSources();
    writes.requireOpenTicket(request);
    if (sources.stream()
        .anyMatch(source -> source.name().equals(Copy.SOURCE) && !source.retired())) {
      throw new ApiException(
          409,
          "following",
          "this cluster follows another, which may replay the same record: replay it there, or here once the source "
              + Copy.SOURCE
              + " is retired");
    }
    for (Source source : sources) {
      for (SetAside.Kept kept : source.kept()) {
        if (kept.id() == id) {
          List<Long> offsets = Collections.nCopies(changes.size(), kept.record().offset());
          try {
            return writes.save(
                resolve(source, List.of(id), List.of(new Write(changes, source.name(), offsets)))
                    .by(request.caller()));
          } catch (NotAllowedException e) {
            throw ControlAnswers.refused(e);
          }
        }
      }
    }
    throw WriteRoutes.error(SetAside.GONE);
  }

  /** Ids that are not set aside are passed over, so that it is safe to send again. */
  private Response dismiss(Request request) throws Exception {
    byte[] body = request.bytes(IDS_BYTES);
    Set<Long> ids = JsonStreams.whole(body, 0, body.length, SetAsideRoutes::ids);
    long dismissed = 0;
    for (Source source : writes.currentSources()) {
      List<Long> own = source.kept().stream().map(SetAside.Kept::id).filter(ids::contains).toList();
      if (!own.isEmpty()
          && writes.submit(TicketRoutes.under(request, resolve(source, own, List.of()))).get()
              instanceof Outcome.Refused refused
          && !refused.equals(SetAside.GONE)) {
        throw WriteRoutes.error(refused);
      }
      dismissed += own.size();
    }
    return Response.json(Json.object("dismissed", dismissed));
  }

  private static Proposal.Save resolve(Source source, List<Long> ids, List<Write> parts) {
    return new Proposal.Save(
        new IdempotencyKey.Resolve(source.name(), ids), parts, false, List.of());
  }

  private static Set<Long> ids(JsonParser in) {
    String shape = "the body must be {\"ids\": [1, 2]}";
    if (!in.isExpectedStartObjectToken()
        || !"ids".equals(in.nextName())
        || in.nextToken() != JsonToken.START_ARRAY) {
      throw new FormatException(shape);
    }
    var ids = new HashSet<Long>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      ids.add(ChangeJson.readLong(in, "an id"));
    }
    if (in.nextToken() != JsonToken.END_OBJECT) {
      throw new FormatException(shape);
    }
    return ids;
  }
}
