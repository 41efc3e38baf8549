package io.tidemark.kafka.records;

import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.PackedFloats;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * JSON whose strings may hold <code>${field}</code>, <code>${field:iso}</code> or <code>
 * ${field:floats}</code>, or any of those with <code>:-default</code>. A name with <code>
 * ${field:each}</code> is repeated for each item of that list.
 */
interface Template {
  Pattern PART =
      Pattern.compile("\\$\\$|\\$\\{([^}]*?)(:iso|:floats|:each)?(?::-([^}]*))?}|\\$\\{|\\$|[^$]+");

  JsonNode fill(Fields fields);

  /** Tells {@code named} of each field that it uses. */
  static Template of(JsonNode json, Consumer<Fields.Name> named) {
    if (json.isString()) {
      return ofText(json.asString(), false, named);
    } else if (json.isArray()) {
      List<Template> items = json.valueStream().map(item -> of(item, named)).toList();
      return fields ->
          Fields.NODES.arrayNode().addAll(items.stream().map(item -> item.fill(fields)).toList());
    }
    return json.isObject() ? ofObject(json, named) : _ -> json;
  }

  /** An entry whose value is null is left out. */
  private static Template ofObject(JsonNode json, Consumer<Fields.Name> named) {
    record Entry(String source, @Nullable MatchResult list, Template name, Template value) {}
    List<Entry> entries =
        json.propertyStream()
            .map(each ->
                new Entry(
                    each.getKey(),
                    listsIn(each.getKey()).stream().findFirst().orElse(null),
                    ofText(each.getKey(), true, named),
                    of(each.getValue(), named)))
            .toList();
    return fields -> {
      var object = Fields.NODES.objectNode();
      for (Entry entry : entries) {
        for (Fields one : entry.list == null ? List.of(fields) : items(entry.list, fields)) {
          JsonNode value = entry.value.fill(one);
          JsonNode earlier =
              value.isNull() ? null : object.replace(text(entry.name, one, entry.source), value);
          if (earlier != null && !earlier.equals(value)) {
            throw new FormatException(
                "\"%s\" gives a name twice, with two values".formatted(entry.source));
          }
        }
      }
      return object;
    };
  }

  private static List<MatchResult> listsIn(String source) {
    return PART.matcher(source).results().filter(part -> ":each".equals(part.group(2))).toList();
  }

  /** A null is no id, as in Parquet, unless the name gives a default for it. */
  private static List<Fields> items(MatchResult list, Fields fields) {
    return fields.each(Fields.Name.of(list.group(1))).stream()
        .filter(one -> list.group(3) != null || !one.item().isNull())
        .toList();
  }

  /** A field that stands alone keeps its type, so it can give all tags or a list of names. */
  private static Template ofText(String source, boolean isName, Consumer<Fields.Name> named) {
    if (listsIn(source).size() > (isName ? 1 : 0)) {
      throw new FormatException(
          "\"%s\" cannot have that :each. It can stand once in a tag's name".formatted(source));
    }
    List<Template> parts = PART.matcher(source).results().map(part -> ofPart(part, named)).toList();
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    return fields -> {
      var joined = new StringBuilder();
      parts.forEach(part -> joined.append(text(part, fields, source)));
      return Fields.NODES.stringNode(joined.toString());
    };
  }

  private static Template ofPart(MatchResult part, Consumer<Fields.Name> named) {
    if (part.group().equals("${")) {
      throw new FormatException("a ${ is not closed. Write $$ for a dollar sign");
    } else if (part.group(1) == null) {
      JsonNode literal = Fields.NODES.stringNode(part.group().equals("$$") ? "$" : part.group());
      return _ -> literal;
    }
    var field = Fields.Name.of(part.group(1));
    named.accept(field);
    String form = Objects.requireNonNullElse(part.group(2), "");
    Fields.Name name = form.equals(":each") ? Fields.Name.of("@item") : field;
    String otherwise = part.group(3);
    return fields -> {
      JsonNode found = otherwise == null ? fields.require(name) : fields.find(name);
      if (otherwise != null && (found.isNull() || found.isMissingNode())) {
        return Fields.NODES.stringNode(otherwise);
      }
      return switch (form) {
        case ":iso" -> Timestamp.asText(name.text(), found);
        case ":floats" -> packed(name.text(), found);
        default -> withoutNulls(found);
      };
    };
  }

  /** An empty list is null, and so no tag, as in Parquet. */
  private static JsonNode packed(String field, JsonNode list) {
    var bytes = new Encoder();
    for (JsonNode item : Fields.items(field, list)) {
      try {
        double number = Double.parseDouble(Objects.requireNonNullElse(Fields.text(item), ""));
        PackedFloats.append(number, bytes, field);
      } catch (NumberFormatException e) {
        throw new FormatException(field + " has an item that is no number", e);
      }
    }
    return list.isEmpty()
        ? Fields.NODES.nullNode()
        : Fields.NODES
            .objectNode()
            .put("base64", Base64.getEncoder().encodeToString(bytes.toBytes()));
  }

  private static JsonNode withoutNulls(JsonNode field) {
    if (!field.isObject()) {
      return field;
    }
    return Fields.NODES.objectNode().setAll((ObjectNode) field).removeNulls();
  }

  private static String text(Template part, Fields fields, String source) {
    String text = Fields.text(part.fill(fields));
    if (text == null) {
      throw new FormatException(
          "a field in \"%s\" is null, or is no text or number".formatted(source));
    }
    return text;
  }
}
