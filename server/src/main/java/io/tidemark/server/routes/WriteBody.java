package io.tidemark.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.api.write.Erased;
import io.tidemark.api.write.Submission;
import io.tidemark.api.write.WriteSize;
import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.Write;
import io.tidemark.core.source.Unusable;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.JsonStreams;
import io.tidemark.node.http.ApiException;
import io.tidemark.origin.ledger.FeedNotes;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Proposal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Turns the body of {@code POST /v1/changes} into a proposal, or says what is wrong with it. */
final class WriteBody {
  private final Map<String, String> names = new HashMap<>();
  private final Map<String, Long> numbers = new HashMap<>();
  private final Set<String> fields = new HashSet<>();
  private final List<Change> changes = new ArrayList<>();
  private final List<OptionalLong> offsets = new ArrayList<>();

  private final NotesBody notes = new NotesBody();

  private WriteBody() {}

  static Proposal.Save fromJson(byte[] bytes) {
    return JsonStreams.whole(bytes, 0, bytes.length, in -> new WriteBody().read(in));
  }

  /** The changes of a body that holds nothing else. */
  static List<Change> onlyChanges(byte[] bytes) {
    return JsonStreams.whole(
        bytes,
        0,
        bytes.length,
        in -> {
          var body = new WriteBody();
          body.readFields(in);
          if (!body.fields.equals(Set.of("changes"))) {
            throw new FormatException("the body needs the field changes, and no other");
          }
          return body.changes;
        });
  }

  static Proposal.Save fromSubmission(Submission submission) {
    var size = new WriteSize();
    submission.parts().forEach(part -> part.forEach(change -> countSent(size, change)));
    if (submission.parts().size() > Submission.MAX_PARTS) {
      throw new FormatException("more than " + Submission.MAX_PARTS + " parts");
    }
    List<Write> parts = submission.parts().stream().map(Write::of).toList();
    return numbered(submission.writer(), submission.seq(), parts, true, submission.erased())
        .by(submission.load().isEmpty() ? "" : checkedName("load", submission.load()));
  }

  static Proposal.Save fromBookmarked(byte[] bytes) {
    BookmarkedWrite write = BookmarkedWrite.fromBytes(bytes);
    var size = new WriteSize();
    write.changes().forEach(change -> countSent(size, change));
    Limits.check("a bookmark's note", write.note().getBytes(UTF_8).length, Bookmark.NOTE_BYTES);
    var claim =
        new IdempotencyKey.Marked(
            checkedName("bookmark", write.name()),
            write.seq(),
            write.note(),
            Hashing.xxh3_64().hashBytesToLong(bytes),
            write.follows(),
            write.erased(),
            write.knowsEvictions());
    return new Proposal.Save(
            claim,
            List.of(Write.of(write.changes())),
            false,
            List.of(),
            false,
            write.erasedMeanwhile())
        // A load may have a name of any length. The log then gives its bookmark's.
        .by(write.load().getBytes(UTF_8).length > IdempotencyKey.NAME_BYTES ? "" : write.load());
  }

  private static void countSent(WriteSize size, Change change) {
    if (change.op() == Change.Op.SWEEP) {
      throw new FormatException("only the origins make sweeps");
    }
    count(size, change);
  }

  static void count(WriteSize size, Change change) {
    if (!size.add(change)) {
      throw new ApiException(413, "too_large", WriteSize.TOO_LARGE);
    }
  }

  private static Proposal.Save numbered(
      String writer, long seq, List<Write> parts, boolean separate, Erased erased) {
    if (seq < 1) {
      throw new FormatException("seq counts from 1");
    }
    var claim =
        new IdempotencyKey.Numbered(checkedName("writer", writer), seq, Write.fingerprint(parts));
    return new Proposal.Save(claim, parts, separate, List.of(), false, erased);
  }

  static String checkedName(String field, String name) {
    if (name.isEmpty() || !UTF_8.newEncoder().canEncode(name)) {
      throw new FormatException(field + " must be text, and not empty");
    }
    Limits.check("the name of a " + field, name.getBytes(UTF_8).length, IdempotencyKey.NAME_BYTES);
    return name;
  }

  private void readFields(JsonParser in) {
    JsonStreams.expect(in, JsonToken.START_OBJECT, "the body must be a JSON object");
    for (String field; (field = in.nextName()) != null; ) {
      in.nextToken();
      if (!fields.add(field)) {
        throw new FormatException("repeated field \"" + field + "\"");
      }
      switch (field) {
        case "writer", "source", "identity" -> {
          JsonStreams.expect(in, JsonToken.VALUE_STRING, field + " must be a string");
          names.put(field, in.getString());
        }
        case "seq", "after", "through", "set_aside" ->
            numbers.put(field, ChangeJson.readLong(in, field));
        case "changes" -> readChanges(in);
        case String other when NotesBody.FIELDS.contains(other) -> notes.read(other, in);
        default ->
            throw new FormatException("unknown field " + BytesJson.quote(field.getBytes(UTF_8)));
      }
    }
  }

  private Proposal.Save read(JsonParser in) {
    readFields(in);
    if (fields.equals(Set.of("writer", "seq", "changes"))) {
      return fromWriter();
    }
    fields.removeAll(Set.of("set_aside", "identity"));
    fields.removeAll(NotesBody.FIELDS);
    if (fields.equals(Set.of("source", "after", "through", "changes"))) {
      return fromSource();
    }
    throw new FormatException(
        "a write needs the fields writer, seq and changes, or else source, after, through and changes");
  }

  private void readChanges(JsonParser in) {
    JsonStreams.expect(in, JsonToken.START_ARRAY, "changes must be a list");
    var size = new WriteSize();
    try {
      while (in.nextToken() != JsonToken.END_ARRAY) {
        ChangeJson.Entry entry = ChangeJson.readEntry(in);
        count(size, entry.change());
        changes.add(entry.change());
        offsets.add(entry.offset());
      }
    } catch (IllegalArgumentException | JacksonException e) {
      throw faultAt(changes.size(), JsonStreams.explain(e));
    }
  }

  private Proposal.Save fromWriter() {
    for (int i = 0; i < offsets.size(); i++) {
      if (offsets.get(i).isPresent()) {
        throw faultAt(i, "only a change from a source has an offset");
      }
    }
    return numbered(
        names.getOrDefault("writer", ""),
        number("seq"),
        List.of(Write.of(changes)),
        false,
        Erased.ASK);
  }

  private Proposal.Save fromSource() {
    String source = checkedName("source", names.getOrDefault("source", ""));
    long after = number("after");
    long through = number("through");
    FeedNotes said = notes.notes(after, through, number("set_aside"));
    var checked = new ArrayList<Long>();
    for (OptionalLong given : offsets) {
      long offset = given.orElseThrow(() -> faultAt(checked.size(), "it needs an offset"));
      if (offset <= after || offset > through) {
        throw faultAt(checked.size(), "its offset must be above after, and at most through");
      }
      if (!checked.isEmpty() && offset < checked.getLast()) {
        throw faultAt(checked.size(), "its offset is below that of the change before");
      }
      checked.add(offset);
    }
    String identity = names.get("identity");
    var claim =
        new IdempotencyKey.Offsets(
            source,
            after,
            through,
            said.unusable().stream().mapToLong(Unusable::records).sum(),
            identity == null ? "" : checkedName("source's identity", identity),
            said);
    return new Proposal.Save(claim, List.of(new Write(changes, source, checked)), false, List.of());
  }

  private long number(String field) {
    return numbers.getOrDefault(field, 0L);
  }

  private static ApiException faultAt(int change, String problem) {
    return new ApiException(400, "bad_change", "changes[" + change + "]: " + problem)
        .with("change", change);
  }
}
