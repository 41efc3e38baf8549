package io.tidemark.api.write;

import io.tidemark.core.Change;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.util.List;

/**
 * The binary body of {@code POST /v1/changes}: the writes of several callers under one number. The
 * origin saves or refuses each part on its own, and answers with a {@link Confirmation}.
 */
public record Submission(String writer, long seq, List<List<Change>> parts, Erased erased) {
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

  private static final int FORMAT = 1;

  /** Earlier releases send a lower number in its place, and pass over what is there. */
  private static final int FIRST_ERASED = 2;

  public Submission(String writer, long seq, List<List<Change>> parts) {
    this(writer, seq, parts, Erased.ASK);
  }

  public byte[] toBytes() {
    var out =
        new Encoder().u8(FORMAT).string(writer).varint(seq).u8(FIRST_ERASED + erased.ordinal());
    return out.list(parts, (part, to) -> to.list(part, Change::encode)).toBytes();
  }

  /** Whether its writer reads a {@link Confirmation}. An earlier release's reads only a receipt. */
  public static boolean readsConfirmation(byte[] bytes) {
    var in = new Decoder(bytes).format("write", FORMAT);
    in.string();
    in.varint();
    return in.u8() >= FIRST_ERASED;
  }

  public static Submission fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in -> {
          String writer = in.allowing(WriteSize.MAX_ITEMS).format("write", FORMAT).string();
          long seq = in.varint();
          int erased = Math.max(0, in.u8() - FIRST_ERASED);
          Decoder.require(erased < Erased.values().length, "unknown choice for erased keys");
          return new Submission(
              writer, seq, in.list(part -> part.list(Change::decode)), Erased.values()[erased]);
        });
  }
}
