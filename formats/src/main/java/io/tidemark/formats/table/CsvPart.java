package io.tidemark.formats.table;

import static de.siegmar.fastcsv.reader.FieldMismatchStrategy.IGNORE;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.tidemark.core.Failures;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Lines;
import io.tidemark.formats.RowBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An RFC 4180 file in UTF-8, whose first record names the columns. */
final class CsvPart implements Part {
  /**
   * {@code byName} lists the columns as a row's tags are ordered, which spares sorting each row.
   */
  private record Header(
      long line, int key, List<byte[]> names, List<Integer> byName, Set<String> nameSet) {}

  private final InputStream in;
  private final CsvBlocks blocks;
  private final TableOptions options;
  private @Nullable Header header;

  CsvPart(InputStream in, TableOptions options) {
    this.in = in;
    this.options = options;
    blocks = new CsvBlocks(new Lines(in, PIECE_BYTES));
  }

  @Override
  public @Nullable Piece next() throws IOException {
    for (Lines.Block block; (block = blocks.next()) != null; ) {
      Lines.Block own = block;
      if (header == null) {
        forEach(
            own,
            (line, fields) -> {
              header = header(line, fields);
              return false;
            });
      }
      Header known = header;
      if (known != null) {
        return out ->
            forEach(own, (line, fields) -> line <= known.line() || row(known, line, fields, out));
      }
    }
    return null;
  }

  /** Reads the header, and so comes in place of {@link #next}. */
  Map<String, TableColumns.Meaning> meanings() throws IOException {
    var meanings = new HashMap<String, TableColumns.Meaning>();
    if (next() != null && header != null) {
      header.nameSet().forEach(name -> meanings.put(name, TableColumns.Meaning.PLAIN));
    }
    return meanings;
  }

  private Header header(long line, List<String> names) {
    for (String name : names) {
      if (!name.isBlank() && !name.equals(name.strip())) {
        throw new FormatException(
            "the column's name "
                + TableOptions.quote(name)
                + " has spaces around it, which no reader of the tag would expect");
      }
    }
    options.checkColumns(names);
    int key =
        TableOptions.indexOf(
            options.keyColumn(),
            names,
            "the first line must name the columns, with commas between; --key-column picks the key");
    List<byte[]> bytes = names.stream().map(name -> name.strip().getBytes(UTF_8)).toList();
    List<Integer> byName =
        IntStream.range(0, names.size())
            .boxed()
            .sorted(Comparator.comparing(bytes::get, Arrays::compareUnsigned))
            .toList();
    return new Header(line, key, bytes, byName, Set.copyOf(names));
  }

  private boolean row(Header header, long line, List<String> fields, Output out) {
    if (fields.getFirst().startsWith("\ufeff")
        || (header.nameSet().contains(fields.getFirst())
            && header.nameSet().equals(Set.copyOf(fields)))) {
      throw new FormatException(
          "it repeats the header or has a byte-order mark, as if parts were joined: publish their folder instead");
    } else if (fields.size() != header.names().size()) {
      throw new FormatException(
          "it has %d fields, but the header has %d"
              .formatted(fields.size(), header.names().size()));
    } else if (fields.get(header.key()).isEmpty()) {
      throw new FormatException("the key is empty");
    }
    RowBuilder tags = out.tags().clear();
    for (int i : header.byName()) {
      if (i != header.key() && !fields.get(i).isEmpty()) {
        if (header.names().get(i).length == 0) {
          throw new FormatException(
              "column " + (i + 1) + " has a value, but no name in the header");
        }
        tags.put(header.names().get(i), fields.get(i).getBytes(UTF_8));
      } else if (i != header.key() && options.merges() && header.names().get(i).length > 0) {
        tags.remove(header.names().get(i));
      }
    }
    out.row(line, fields.get(header.key()).getBytes(UTF_8));
    return true;
  }

  /** Visits the records that are not blank, for as long as the visitor returns true. */
  private static void forEach(Lines.Block block, BiPredicate<Long, List<String>> visitor)
      throws IOException {
    String text = text(block);
    long line = block.firstLine();
    // Counts of fields are checked against the header, which is in another block.
    var reader = CsvReader.builder().extraFieldStrategy(IGNORE).missingFieldStrategy(IGNORE);
    try (CsvReader<CsvRecord> records = reader.ofCsvRecord(text)) {
      for (CsvRecord record : records) {
        line = block.firstLine() + record.getStartingLineNumber() - 1;
        List<String> fields = record.getFields();
        if (!fields.stream().allMatch(String::isBlank) && !visitor.test(line, fields)) {
          return;
        }
      }
    } catch (CsvParseException e) {
      throw new FormatException(
          "line "
              + line
              + " or the next: "
              + Failures.describe(e.getCause() == null ? e : e.getCause()),
          e);
    } catch (IllegalArgumentException e) {
      throw FormatException.at("line " + line, e);
    }
  }

  private static String text(Lines.Block block) {
    if (!BytesJson.isText(block.bytes(), 0, block.length())) {
      block.forEach((_, bytes, offset, length) -> {
        if (!BytesJson.isText(bytes, offset, length)) {
          throw new FormatException("not UTF-8: save the file as UTF-8");
        }
      });
    }
    return new String(block.bytes(), 0, block.length(), UTF_8);
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
