package io.tidemark.kafka.records;

import io.tidemark.formats.FormatException;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Rules that make changes of a record's fields. A rule is a change with fields named in its text.
 */
public final class Mapping {
  private record Condition(Fields.Name field, List<JsonNode> values) {
    boolean holds(Fields fields) {
      JsonNode found = fields.require(field);
      return values.stream().anyMatch(value -> same(found, value));
    }

    /** Two numbers are compared by value, and a string by its text. */
    private static boolean same(JsonNode found, JsonNode wanted) {
      String text = Fields.text(found);
      String other = Fields.text(wanted);
      if (text == null || other == null) {
        return found.equals(wanted);
      }
      return text.equals(other)
          || (!found.isString() && !wanted.isString() && sameNumber(text, other));
    }

    private static boolean sameNumber(String one, String other) {
      try {
        return new BigDecimal(one).compareTo(new BigDecimal(other)) == 0;
      } catch (NumberFormatException e) {
        return false;
      }
    }

    boolean isOfKey() {
      return field.steps().getFirst().equals("@key");
    }

    boolean isOfItem() {
      return field.steps().getFirst().equals("@item");
    }
  }

  private record Rule(
      List<Condition> when, Fields.@Nullable Name each, Template change, Template key) {
    /** Returns whether the record met the rule's conditions. */
    boolean fill(Template part, Fields fields, Consumer<JsonNode> filled) {
      if (!when.stream().allMatch(condition -> condition.isOfItem() || condition.holds(fields))) {
        return false;
      }
      for (Fields one : each == null ? List.of(fields) : fields.each(each)) {
        if (when.stream().allMatch(condition -> !condition.isOfItem() || condition.holds(one))) {
          tidied(part.fill(one)).ifPresent(filled);
        }
      }
      return true;
    }
  }

  /**
   * A record's lists may be empty, or hold nulls. Only tags expire, so a change with none has no
   * lifetime, and a {@code set_tags} with none is no change.
   */
  private static Optional<JsonNode> tidied(JsonNode filled) {
    if (!(filled instanceof ObjectNode change)) {
      return Optional.of(filled);
    }
    if (change.path("names").isArray() || change.path("names").isNull()) {
      List<JsonNode> names = change.path("names").valueStream().filter(it -> !it.isNull()).toList();
      change.putArray("names").addAll(names);
    }
    JsonNode tags = change.path("tags");
    if (!tags.isContainer() || !tags.isEmpty()) {
      return Optional.of(change);
    }
    return change.path("op").asString("").equals("set_tags")
        ? Optional.empty()
        : Optional.of(change.remove(List.of("ttl", "expires")));
  }

  private final List<Rule> rules;
  private final List<JsonNode> keys;

  Mapping(byte[] json) {
    JsonNode tree = Fields.parse(json);
    List<JsonNode> all = tree.isArray() ? tree.valueStream().toList() : List.of(tree);
    if (all.isEmpty() || !all.stream().allMatch(rule -> rule.has("op") && rule.has("key"))) {
      throw new FormatException(
          "a mapping is a rule or a list of rules, each with an op and a key");
    }
    rules = all.stream().map(rule -> rule((ObjectNode) rule)).toList();
    keys = all.stream().map(rule -> rule.path("key")).distinct().toList();
  }

  public static Mapping read(Path file) throws IOException {
    try {
      return new Mapping(Decoders.read(file));
    } catch (IllegalArgumentException e) {
      throw new Failure(file + ": " + e.getMessage(), e);
    }
  }

  private static Rule rule(ObjectNode json) {
    JsonNode when = Objects.requireNonNullElseGet(json.remove("when"), Fields.NODES::objectNode);
    JsonNode each = json.remove("each");
    if (!when.isObject() || (each != null && !each.isString())) {
      throw new FormatException(
          "\"when\" gives fields and their values, and \"each\" names a field");
    }
    var conditions = new ArrayList<Condition>();
    when.forEachEntry((field, value) ->
        conditions.add(
            new Condition(
                Fields.Name.of(field),
                value.isArray() ? value.valueStream().toList() : List.of(value))));
    return new Rule(
        conditions,
        each == null ? null : Fields.Name.of(each.asString()),
        Template.of(json, _ -> {}),
        Template.of(json.path("key"), _ -> {}));
  }

  /**
   * The changes as a list in JSON, or null if no rule is for this record. {@code made} sees each.
   */
  byte @Nullable [] apply(Fields fields, Consumer<JsonNode> made) {
    return fill(Rule::change, fields, made);
  }

  /** The same with only the key of each. */
  byte @Nullable [] keysOf(Fields fields) {
    return fill(Rule::key, fields, _ -> {});
  }

  /** The same for a record with no value, which any rule may be for. */
  byte[] keysOfTombstone(Fields fields) {
    return Json.mapper()
        .writeValueAsBytes(rules.stream().map(rule -> rule.key().fill(fields)).distinct().toList());
  }

  private byte @Nullable [] fill(
      Function<Rule, Template> part, Fields fields, Consumer<JsonNode> made) {
    var matched = new AtomicBoolean();
    byte[] list =
        BoundedJson.of(out -> {
          out.writeStartArray();
          for (Rule rule : rules) {
            if (rule.fill(
                part.apply(rule),
                fields,
                made.andThen(item -> Json.mapper().writeValue(out, item)))) {
              matched.set(true);
            }
          }
          out.writeEndArray();
        });
    return matched.get() ? list : null;
  }

  /** Whether a record with no value meets some rule's conditions on the key. */
  boolean isForTombstone(Fields fields) {
    return rules.stream()
        .anyMatch(rule ->
            rule.when().stream()
                .filter(Condition::isOfKey)
                .allMatch(condition -> condition.holds(fields)));
  }

  /** The key of the row that a record with no value stands for. */
  Template tombstoneKey() {
    var roots = new HashSet<String>();
    Template key = Template.of(keys.getFirst(), name -> roots.add(name.steps().getFirst()));
    if (keys.size() > 1 || !roots.equals(Set.of("@key"))) {
      throw new Failure(
          "--tombstones delete needs every rule of the mapping to have the same key, made from ${@key}: a record with no value has no other field");
    }
    return key;
  }
}
