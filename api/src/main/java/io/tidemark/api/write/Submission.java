package io.tidemark.api.write;

import io.tidemark.core.Change;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;

/**
 * The binary body of {@code POST /v1/changes}: the writes of several callers under one number. The
 * origin saves or refuses each part on its own, and answers with a {@link Confirmation}.
 *
 * @param load the name that the log gives it, unless a certificate does; or empty
 */
public record Submission(
    String writer, long seq, List<List<Change>> parts, Erased erased, String load) {
  public static final String CONTENT_TYPE = "application/x-tidemark-write";

  /** Names the leader's URL in an answer, so that writers can spare the extra hop. */
  public static final String LEADER_HEADER = "Tidemark-Leader";

  /** Names the log that a request is meant for. An origin of another answers 421. */
  public static final String LOG_HEADER = "Tidemark-Log";

  /** Answers with the id of the origin's log, as plain text. */
  public static final String LOG_ID_PATH = "/v1/log-id";

  public static final int MAX_PARTS = 8192;

  /** How many of a generated writer id's latest numbers the origins can answer a retry for. */
  public static final int NUMBERS_KEPT = 64;

  private static final int FORMAT = 2;

  public Submission(String writer, long seq, List<List<Change>> parts) {
    this(writer, seq, parts, Erased.ASK, "");
  }

  public byte[] toBytes() {
    return FieldWriter.toBytes(FORMAT, this::write);
  }

  private void write(FieldWriter out) {
    out.string(1, writer).uint(2, seq).constant(3, erased).string(5, load);
    out.values(4, parts, (part, to) -> to.list(part, Change::encode));
  }

  public static Submission fromBytes(byte[] bytes) {
    FieldReader in =
        WriteFields.checked(
            new Decoder(bytes).allowing(WriteSize.MAX_ITEMS).format("write", FORMAT).fields());
    return new Submission(
        in.string(1),
        in.uint(2),
        in.values(4, part -> part.list(Change::decode)),
        in.constant(3, Erased.values()),
        in.string(5));
  }
}
