package io.tidemark.kafka.records;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.FloatingPoint;
import java.io.IOException;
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
    out.writeStartObject();
    // The library stands an empty message in for a type whose file is missing.
    if (type.getFile().getName().endsWith(".placeholder.proto")) {
      out.writeArrayPropertyStart(Fields.UNKNOWN_TYPE)
          .writeString(type.getFullName())
          .writeEndArray();
    }
    for (FieldDescriptor field : type.getFields()) {
      field(message, field, out.writeName(field.getName()));
    }
    out.writeEndObject();
  }

  private static void field(Message message, FieldDescriptor field, JsonGenerator out)
      throws IOException {
    // Protobuf would give the default for it.
    if (message.getUnknownFields().hasField(field.getNumber())) {
      throw new IOException(field.getName() + " holds a value of another type");
    }
    Object value = message.getField(field);
    if (field.isMapField()) {
      FieldDescriptor key = field.getMessageType().findFieldByNumber(1);
      out.writeStartObject();
      for (Object each : (List<?>) value) {
        var entry = (Message) each;
        out.writeName(text(key, entry.getField(key)));
        field(entry, field.getMessageType().findFieldByNumber(2), out);
      }
      out.writeEndObject();
    } else if (field.isRepeated()) {
      out.writeStartArray();
      for (Object each : (List<?>) value) {
        single(field, each, out);
      }
      out.writeEndArray();
    } else if (field.hasPresence() && !field.hasDefaultValue() && !message.hasField(field)) {
      out.writeNull();
    } else {
      single(field, value, out);
    }
  }

  private static void single(FieldDescriptor field, Object value, JsonGenerator out)
      throws IOException {
    switch (value) {
      case Message message -> message(message, out);
      case ByteString bytes -> BytesJson.write(out, bytes.toByteArray());
      case EnumValueDescriptor symbol when symbol.getIndex() < 0 ->
          throw new IOException(field.getName() + " has no value " + symbol.getNumber());
      case EnumValueDescriptor symbol -> out.writeString(symbol.getName());
      case String text -> out.writeString(text);
      case Boolean truth -> out.writeBoolean(truth);
      case Float number -> FloatingPoint.write(out, number);
      case Double number -> FloatingPoint.write(out, number);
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
