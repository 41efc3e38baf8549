package io.tidemark.transfer;

import io.tidemark.formats.Json;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** Reads the nodes' JSON. */
public final class Replies {
  private Replies() {}

  public static JsonNode tree(byte[] body) {
    return Json.mapper().readTree(body);
  }

  /** Passes over fields that a later release has added. */
  public static <T> T as(Class<T> type, JsonNode tree) {
    return Json.mapper()
        .readerFor(type)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(tree);
  }
}
