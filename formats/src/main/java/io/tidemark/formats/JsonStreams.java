package io.tidemark.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.Reader;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.json.JsonFactory;

/** Opens streaming parsers and generators with the settings that rows and changes need. */
public final class JsonStreams {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          // Tag names are data. Parsers would each copy a table of thousands of them to add to it.
          .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
          .rootValueSeparator((String) null)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(2 * Limits.ROW_BYTES)
                  .maxNumberLength(Limits.ROW_BYTES)
                  .build())
          .build();

  /** Longer text is decoded as it is parsed, since its characters take twice its bytes. */
  private static final int DECODED_BYTES = 1 << 20;

  private JsonStreams() {}

  private static JsonParser parser(byte[] bytes, int offset, int length) {
    int start = Lines.afterMark(bytes, offset, offset + length);
    try {
      // Jackson's own decoding would replace what is not UTF-8.
      if (length > DECODED_BYTES) {
        Supplier<Reader> text =
            () ->
                new InputStreamReader(
                    new ByteArrayInputStream(bytes, start, offset + length - start),
                    UTF_8.newDecoder());
        text.get().transferTo(Writer.nullWriter());
        return FACTORY.createParser(ObjectReadContext.empty(), text.get());
      }
      var text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, start, offset + length - start));
      return FACTORY.createParser(ObjectReadContext.empty(), text.array(), 0, text.limit());
    } catch (IOException e) {
      throw new FormatException("not UTF-8, as JSON must be", e);
    }
  }

  /** Puts nothing between top-level values: end each line with {@code writeRaw('\\n')}. */
  public static JsonGenerator generator(OutputStream out) {
    return FACTORY.createGenerator(ObjectWriteContext.empty(), out);
  }

  /** Reads a value that must be all that the range holds. */
  public static <T> T whole(byte[] bytes, int offset, int length, Function<JsonParser, T> reader) {
    try (JsonParser in = parser(bytes, offset, length)) {
      in.nextToken();
      T value = reader.apply(in);
      if (in.nextToken() != null) {
        throw new FormatException("more follows the first JSON value");
      }
      return value;
    } catch (JacksonException e) {
      throw new FormatException(explain(e), e);
    }
  }

  /** Throws unless the parser stands at this token. */
  public static void expect(JsonParser in, JsonToken token, String problem) {
    if (in.currentToken() != token) {
      throw new FormatException(problem);
    }
  }

  /** A parser's or a reader's complaint, in words for the user. */
  public static String explain(RuntimeException problem) {
    return switch (problem) {
      case UnexpectedEndOfInputException _ -> "the JSON is cut off";
      // Jackson's advice to enable one of its features is not for our users.
      case JacksonException e ->
          "not valid JSON: "
              + e.getOriginalMessage().replaceFirst("(: enable `|: maybe a \\(non-standard).*", "");
      default -> String.valueOf(problem.getMessage());
    };
  }
}
