package io.tidemark.kafka.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.formats.FormatException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * Stands in a decoded record for a value that has no exact spelling. The record is unusable only if
 * a rule reads that value.
 */
final class Unreadable {
  private static final String NAME = "tidemark_unreadable";

  private Unreadable() {}

  static void write(JsonGenerator out, String why) {
    out.writeStartObject().writeStringProperty(NAME, why).writeEndObject();
  }

  static JsonNode node(String why) {
    return Fields.NODES.objectNode().put(NAME, why);
  }

  static boolean is(JsonNode node) {
    return node.has(NAME);
  }

  static boolean isIn(byte[] json) {
    return new String(json, ISO_8859_1).contains("{\"" + NAME + "\":");
  }

  /** Throws if a field is such a value, or holds one. */
  static void refuse(String field, JsonNode node) {
    JsonNode why = node.findValue(NAME);
    if (why != null) {
      throw new FormatException("%s cannot be read: %s".formatted(field, Fields.text(why)));
    }
  }
}
