package io.tidemark.kafka.records;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import io.tidemark.formats.BytesJson;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/**
 * A Protobuf message, under its fields' own names. Unlike in Protobuf's JSON, every field is there,
 * as null if it is unset, and bytes are spelled as in a change.
 */
record ProtobufDecoder(Descriptor type) implements ValueDecoder {
  @Override
  public byte[] toJson(byte[] bytes) {
    return BoundedJson.of(out -> message(DynamicMessage.parseFrom(type, bytes), out));
  }

  private static void message(Message message, JsonGenerator out) throws IOException {
    Descriptor type = message.getDescriptorForType();
    if (type.getFile().getName().equals("google/protobuf/wrappers.proto")) {
      field(message, type.findFieldByNumber(1), out);
      return;
    }
    if (isMissing(type)) {
      missing(type, out);
      return;
    }
    out.writeStartObject();
    for (FieldDescriptor field : type.getFields()) {
      field(message, field, out.writeName(field.getName()));
    }
    out.writeEndObject();
  }

  private static void field(Message message, FieldDescriptor field, JsonGenerator out)
      throws IOException {
    // Protobuf would give the default for it.
    if (message.getUnknownFields().hasField(field.getNumber())) {
      unknown(field, message.getUnknownFields().getField(field.getNumber()).getVarintList(), out);
      return;
    }
    Object value = message.getField(field);
    if (field.isMapField()) {
      FieldDescriptor key = field.getMessageType().findFieldByNumber(1);
      // Of entries with one key, the last counts.
      var entries = new LinkedHashMap<String, Message>();
      for (Object each : (List<?>) value) {
        var entry = (Message) each;
        entries.put(text(key, entry.getField(key)), entry);
      }
      out.writeStartObject();
      for (var entry : entries.entrySet()) {
        out.writeName(entry.getKey());
        field(entry.getValue(), field.getMessageType().findFieldByNumber(2), out);
      }
      out.writeEndObject();
    } else if (field.isRepeated()) {
      out.writeStartArray();
      for (Object each : (List<?>) value) {
        single(field, each, out);
      }
      out.writeEndArray();
    } else if (field.hasPresence() && !message.hasField(field)) {
      out.writeNull();
    } else {
      single(field, value, out);
    }
  }

  /** The library stands an empty message in for a type whose file is missing, even for an enum. */
  private static boolean isMissing(Descriptor type) {
    return type.getFile().getName().endsWith(".placeholder.proto");
  }

  private static void missing(Descriptor type, JsonGenerator out) {
    Unreadable.write(
        out,
        "the schema lacks the type %s, so list its file among the schema's references or descriptors"
            .formatted(type.getFullName()));
  }

  /** A value that the field's type does not have. A producer's newer enum may. */
  private static void unknown(FieldDescriptor field, List<Long> numbers, JsonGenerator out)
      throws IOException {
    if (field.getType() == FieldDescriptor.Type.ENUM && !numbers.isEmpty()) {
      Unreadable.write(out, field.getName() + " has no value " + numbers.getFirst());
    } else if (field.getType() == FieldDescriptor.Type.MESSAGE
        && isMissing(field.getMessageType())) {
      missing(field.getMessageType(), out);
    } else {
      throw new IOException(field.getName() + " holds a value of another type");
    }
  }

  private static void single(FieldDescriptor field, Object value, JsonGenerator out)
      throws IOException {
    switch (value) {
      case Message message -> message(message, out);
      case ByteString bytes -> BytesJson.write(out, bytes.toByteArray());
      case EnumValueDescriptor symbol when symbol.getIndex() < 0 ->
          unknown(field, List.of((long) symbol.getNumber()), out);
      case EnumValueDescriptor symbol -> out.writeString(symbol.getName());
      case String text -> out.writeString(text);
      case Boolean truth -> out.writeBoolean(truth);
      case Float number -> Decoders.writeFloat(out, number);
      case Double number -> Decoders.writeFloat(out, number);
      default -> out.writeNumber(text(field, value));
    }
  }

  private static String text(FieldDescriptor field, Object value) {
    return switch (field.getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedString((Integer) value);
      case UINT64, FIXED64 -> Long.toUnsignedString((Long) value);
      default -> value.toString();
    };
  }
}
