package io.tidemark.transfer;

import io.tidemark.core.source.Elections;
import io.tidemark.formats.Json;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** Reads the nodes' JSON. */
public final class Replies {
  private Replies() {}

  public static JsonNode tree(byte[] body) {
    return Json.mapper().readTree(body);
  }

  /** Whether the answer of {@code GET /v1/sources} says that every origin knows 0.5.0's fields. */
  public static boolean hasRelease5(JsonNode sources) {
    return sources.path("release_5").asBoolean(false);
  }

  /** Those of one source in that answer. */
  public static Elections elections(JsonNode source) {
    return source.hasNonNull("elections")
        ? as(Elections.class, source.get("elections"))
        : Elections.NONE;
  }

  /** Passes over fields that a later release has added. */
  public static <T> T as(Class<T> type, JsonNode tree) {
    return Json.mapper()
        .readerFor(type)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(tree);
  }
}
