package io.tidemark.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.codec.Encoder;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Base64;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Keys, names and values as JSON: text where they are UTF-8, otherwise {@code {"base64": ...}}. */
public final class BytesJson {
  private static final int QUOTED_BYTES = 80;

  private BytesJson() {}

  /**
   * Reads a string, a number or boolean as its literal text, or a base64 object.
   *
   * @param what names the value in errors, such as "a key"
   */
  public static byte[] read(JsonParser in, String what) {
    var out = new Encoder(32);
    read(in, what, out);
    return out.toBytes();
  }

  static void read(JsonParser in, String what, Encoder out) {
    JsonToken token = in.currentToken();
    if (token == JsonToken.START_OBJECT && "base64".equals(in.nextName())) {
      out.raw(base64(in, what));
    } else if (token != null && token.isScalarValue() && token != JsonToken.VALUE_NULL) {
      utf8(in, out);
    } else {
      throw new FormatException(
          what + " must be a string, a number, a boolean or {\"base64\": \"...\"}");
    }
  }

  private static byte[] base64(JsonParser in, String what) {
    String text = in.nextStringValue();
    if (text == null || in.nextToken() != JsonToken.END_OBJECT) {
      throw new FormatException(what + " in base64 must be just {\"base64\": \"...\"}");
    }
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new FormatException(what + " is not valid base64", e);
    }
  }

  /** Appends the current token's text, without making a string of it when it is ASCII. */
  static void utf8(JsonParser in, Encoder out) {
    char[] text = in.getStringCharacters();
    int offset = in.getStringOffset();
    int length = in.getStringLength();
    byte[] array = out.reserve(length);
    int at = out.length();
    int seen = 0;
    for (int i = 0; i < length; i++) {
      seen |= text[offset + i];
      array[at + i] = (byte) text[offset + i];
    }
    if (seen < 0x80) {
      out.length(at + length);
      return;
    }
    try {
      ByteBuffer bytes = UTF_8.newEncoder().encode(CharBuffer.wrap(text, offset, length));
      int count = bytes.remaining();
      bytes.get(out.reserve(count), at, count);
      out.length(at + count);
    } catch (CharacterCodingException e) {
      throw new FormatException(
          "text holds half of a surrogate pair: send such bytes as base64", e);
    }
  }

  public static void write(JsonGenerator out, byte[] bytes) {
    write(out, bytes, 0, bytes.length);
  }

  public static void write(JsonGenerator out, byte[] bytes, int offset, int length) {
    if (isText(bytes, offset, length)) {
      out.writeUTF8String(bytes, offset, length);
    } else {
      byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
      out.writeStartObject();
      out.writeStringProperty("base64", Base64.getEncoder().encodeToString(copy));
      out.writeEndObject();
    }
  }

  /** The start of some bytes as JSON, which is safe to put in a message. */
  public static String quote(byte[] bytes) {
    int length = Math.min(bytes.length, QUOTED_BYTES);
    while (length < bytes.length && length > 0 && (bytes[length] & 0xC0) == 0x80) {
      length--;
    }
    var text = new ByteArrayOutputStream();
    try (JsonGenerator out = JsonStreams.generator(text)) {
      write(out, bytes, 0, length);
    }
    return text.toString(UTF_8) + (length < bytes.length ? "..." : "");
  }

  /** Whether the range is well-formed UTF-8. */
  public static boolean isText(byte[] bytes, int offset, int length) {
    int seen = 0;
    for (int i = offset; i < offset + length; i++) {
      seen |= bytes[i];
    }
    if (seen >= 0) {
      return true;
    }
    var text = CharBuffer.allocate(length);
    return !UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length), text, true).isError();
  }
}
