package io.tidemark.kafka.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.formats.BytesJson;
import io.tidemark.formats.FloatingPoint;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.JsonStreams;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.POJONode;
import tools.jackson.databind.util.RawValue;

/**
 * What a mapping can name in one record: its fields, {@code @value}, {@code @key} and
 * {@code @item}.
 */
record Fields(JsonNode value, Supplier<JsonNode> key, JsonNode item) {
  static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private static final Pattern SHORT_EXPONENT = Pattern.compile("[eE][-+]?0*[0-9]{1,3}$");

  /** Names with dots between them. A number is also an index into a list. */
  record Name(String text, List<String> steps) {
    static Name of(String text) {
      List<String> steps = List.of(text.split("\\.", -1));
      if (steps.contains("")) {
        throw new FormatException("\"%s\" is not the name of a field".formatted(text));
      }
      return new Name(text, steps);
    }
  }

  /**
   * A tree in which numbers with no exponent keep their spelling, as they may become a tag's text.
   */
  static JsonNode parse(byte[] json) {
    return JsonStreams.whole(json, 0, json.length, Fields::read);
  }

  private static JsonNode read(JsonParser in) {
    return switch (in.currentToken()) {
      case null -> throw new FormatException("there is no JSON");
      case START_OBJECT -> {
        var object = NODES.objectNode();
        for (String name; (name = in.nextName()) != null; ) {
          in.nextToken();
          if (object.replace(name, read(in)) != null) {
            throw new FormatException("repeated field " + BytesJson.quote(name.getBytes(UTF_8)));
          }
        }
        yield Timestamp.orObject(object);
      }
      case START_ARRAY -> {
        var array = NODES.arrayNode();
        while (in.nextToken() != JsonToken.END_ARRAY) {
          array.add(read(in));
        }
        yield array;
      }
      case VALUE_STRING -> NODES.stringNode(in.getString());
      case VALUE_NULL -> NODES.nullNode();
      case VALUE_NUMBER_FLOAT -> withoutExponent(in.getString());
      default -> literal(in.getString());
    };
  }

  private static JsonNode literal(String text) {
    return NODES.rawValueNode(new RawValue(text));
  }

  /** Readers take a tag with an exponent for text. */
  private static JsonNode withoutExponent(String number) {
    if (number.indexOf('e') < 0 && number.indexOf('E') < 0) {
      return literal(number);
    }
    return SHORT_EXPONENT.matcher(number).find()
        ? literal(FloatingPoint.text(new BigDecimal(number)))
        : Unreadable.node("a number is too long to write without its exponent");
  }

  /** The text of a string, number or boolean, and otherwise null. */
  static @Nullable String text(JsonNode node) {
    if (node instanceof POJONode literal && literal.getPojo() instanceof RawValue raw) {
      return raw.rawValue().toString();
    }
    return node.isString() ? node.asString() : null;
  }

  /** A missing node if there is no such field. Whatever is inside a null is null. */
  JsonNode find(Name name) {
    JsonNode node = at(name);
    Unreadable.refuse(name.text, node);
    return node;
  }

  /** These fields with each item of a list. The items are judged only as a rule reads them. */
  List<Fields> each(Name list) {
    JsonNode node = at(list);
    return items(list.text, node.isArray() ? node : require(list)).stream()
        .map(next -> new Fields(value, key, next))
        .toList();
  }

  /** A null has none. */
  static List<JsonNode> items(String field, JsonNode list) {
    if (!list.isArray() && !list.isNull()) {
      throw new FormatException(field + " is not a list");
    }
    return list.valueStream().toList();
  }

  private JsonNode at(Name name) {
    JsonNode node =
        switch (name.steps.getFirst()) {
          case "@value" -> value;
          case "@key" -> key.get();
          case "@item" -> item;
          default -> value.path(name.steps.getFirst());
        };
    for (String step : name.steps.subList(1, name.steps.size())) {
      if (!node.isNull() && !Unreadable.is(node)) {
        node = node.isArray() ? node.at("/" + step) : node.path(step);
      }
    }
    return node;
  }

  JsonNode require(Name name) {
    JsonNode node = find(name);
    if (node.isMissingNode()) {
      throw new FormatException("the record has no field " + name.text);
    }
    return node;
  }
}
