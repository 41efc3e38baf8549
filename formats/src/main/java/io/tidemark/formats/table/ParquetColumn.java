package io.tidemark.formats.table;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.hardwood.internal.conversion.LogicalTypeConverter;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.ColumnSchema;
import io.tidemark.core.Limits;
import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.PackedFloats;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * One column of one row group, as a cursor over its cells. It holds one page as it was stored, and
 * the dictionary, so its memory does not depend on how many tags a row has. One thread at a time.
 *
 * <p>Hardwood's readers decode several whole pages ahead, with an array for each value. This takes
 * only page headers, delta decoders and logical types from it, which are not in its public API.
 */
final class ParquetColumn {
  /** Cells are decoded this many at a time, in short loops whose cache misses overlap. */
  private static final int WINDOW = 256;

  /** Sorting a dictionary pays if rows use each of its names this often. */
  private static final int USES_TO_SORT = 32;

  /** About what a column holds: a page and a dictionary, which most writers keep to 1 MB each. */
  private static final long USUAL_BYTES = 3 << 20;

  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  private final ColumnSchema schema;
  private final ParquetValues type;
  private final SparkCalendar calendar;
  private final CompressionCodec codec;
  private final ParquetBytes.Pages file;
  private long nextPage;
  private long cellsLeft;

  private final boolean holdsNames;
  private ParquetDictionary dictionary = ParquetDictionary.NONE;

  private int pageCellsLeft;
  private ParquetRuns repetitions = new ParquetRuns(NOTHING, 0);
  private ParquetRuns definitions = repetitions;
  private ByteBuffer values = NOTHING;
  private Encoding encoding = Encoding.PLAIN;
  private @Nullable ParquetRuns entries;
  private @Nullable ParquetDecoder decoder;

  private boolean ended;

  // The window: each cell's level of repetition, and where its text lies in the array. The
  // length of a null is negative: how far short of a value its level of definition falls.
  private final int[] depths = new int[WINDOW];
  private final int[] offsets = new int[WINDOW];
  private final int[] lengths = new int[WINDOW];
  private byte[] array = {};
  private int cells;
  private int cell;

  /** Stands on the first cell. */
  ParquetColumn(
      ParquetBytes file,
      ColumnChunk chunk,
      ColumnSchema schema,
      ParquetValues type,
      SparkCalendar calendar,
      boolean holdsNames)
      throws IOException {
    this.schema = schema;
    this.type = type;
    this.calendar = calendar;
    this.holdsNames = holdsNames;
    codec = chunk.metaData().codec();
    this.file = file.pagesOf(chunk);
    cellsLeft = chunk.metaData().numValues();
    // Some writers understate a column's size, so its count of cells says where it ends.
    nextPage = chunk.chunkStartOffset();
    advance();
  }

  /**
   * About how much of the heap reading a column takes. No footer gives the size of pages, and
   * DuckDB's are 100 MB, so a large column goes by its dictionary and its first page. Each is held
   * three times over: as stored, unpacked, and as its text or the page before.
   */
  static long heapBytes(ParquetBytes whole, ColumnChunk chunk) throws IOException {
    long total = chunk.metaData().totalUncompressedSize();
    if (total <= USUAL_BYTES) {
      return total;
    }
    ParquetBytes.Pages pages = whole.pagesOf(chunk);
    long bytes = 0;
    for (long at = chunk.chunkStartOffset(); ; ) {
      var reader = new ThriftCompactReader(pages.from(at, 0), 0);
      PageHeader header = PageHeaderReader.read(reader);
      bytes += 3L * header.uncompressedPageSize();
      if (header.dictionaryPageHeader() == null || at > chunk.chunkStartOffset()) {
        return Math.max(USUAL_BYTES, bytes);
      }
      at += reader.getBytesRead() + header.compressedPageSize();
    }
  }

  /** Whether it has passed the last cell. */
  boolean ended() {
    return ended;
  }

  /** Whether the cell belongs to the same row as the one before it. */
  boolean continuesRow() {
    return !ended && depths[cell] != 0;
  }

  /** Also true of the one cell that stands for an empty or null list. */
  boolean isNull() {
    return ended || lengths[cell] < 0;
  }

  /** Whether it is a null within a list. */
  boolean isNullItem() {
    return !ended && lengths[cell] == -1 && schema.repetitionType() == RepetitionType.OPTIONAL;
  }

  boolean isEmpty() {
    return ended || lengths[cell] <= 0;
  }

  ParquetDictionary dictionary() {
    return dictionary;
  }

  /** Adds the cell's text. */
  void addTo(ParquetBatch.Cells to) {
    to.add(array, offsets[cell], lengths[cell]);
  }

  void appendTo(Encoder text) {
    text.raw(array, offsets[cell], lengths[cell]);
  }

  /**
   * Adds this cell and the other's, and those that follow for as long as both go on in their
   * windows with the same row and no null. Stays on the last of them.
   */
  void addPairsTo(ParquetBatch rows, ParquetColumn other) {
    int most = Math.min(cells - cell, other.cells - other.cell);
    int count = other.streak(streak(most));
    rows.names.addAll(array, offsets, lengths, cell, count);
    rows.values.addAll(other.array, other.offsets, other.lengths, other.cell, count);
    cell += count - 1;
    other.cell += count - 1;
  }

  private int streak(int most) {
    int count = 1;
    while (count < most && depths[cell + count] != 0 && lengths[cell + count] >= 0) {
      count++;
    }
    return count;
  }

  void advance() throws IOException {
    if (cell + 1 < cells) {
      cell++;
    } else {
      nextWindow();
    }
  }

  private void nextWindow() throws IOException {
    require(!ended, "a column ends early");
    while (pageCellsLeft == 0) {
      if (cellsLeft == 0) {
        ended = true;
        return;
      }
      nextPage();
    }
    cell = 0;
    cells = Math.min(WINDOW, pageCellsLeft);
    repetitions.next(depths, cells);
    definitions.next(lengths, cells);
    int present = 0;
    for (int i = 0, level = schema.maxDefinitionLevel(); i < cells; i++) {
      present += lengths[i] == level ? 1 : 0;
      lengths[i] = -Math.abs(level - lengths[i]);
    }
    if (entries != null) {
      lookUp(entries, present);
    } else if (type == ParquetValues.BYTES
        && encoding == Encoding.PLAIN
        && schema.type() == PhysicalType.BYTE_ARRAY) {
      findInPage();
    } else {
      printWindow();
    }
    pageCellsLeft -= cells;
  }

  private void lookUp(ParquetRuns numbers, int present) {
    numbers.next(offsets, present);
    array = dictionary.text();
    for (int i = cells - 1, next = present; i >= 0; i--) {
      if (lengths[i] >= 0) {
        int entry = offsets[--next];
        offsets[i] = dictionary.offset(entry);
        lengths[i] = dictionary.length(entry);
      }
    }
  }

  private void findInPage() {
    array = values.array();
    int at = values.position();
    for (int i = 0; i < cells; i++) {
      if (lengths[i] >= 0) {
        int length = values.getInt(at);
        at += Integer.BYTES;
        require(length >= 0 && length <= values.limit() - at, "a value passes the end of its page");
        offsets[i] = values.arrayOffset() + at;
        lengths[i] = length;
        at += length;
      }
    }
    values.position(at);
  }

  private void printWindow() throws IOException {
    var text = new Encoder(16 * cells);
    for (int i = 0; i < cells; i++) {
      if (lengths[i] >= 0) {
        offsets[i] = text.length();
        lengths[i] = print(pageCellsLeft, text).length() - offsets[i];
      }
    }
    array = text.array();
  }

  /** Appends the next value of a page that has at most so many. */
  private Encoder print(int most, Encoder text) throws IOException {
    // Made only now, as a page of nulls may lack even its encoding's header.
    if (decoder == null) {
      decoder = ParquetDecoder.of(schema, encoding, values, most);
    }
    Object value = logical(decoder.next());
    if (type == ParquetValues.PACKED) {
      PackedFloats.append(((Number) value).doubleValue(), text, schema.fieldPath().topLevelName());
      return text;
    } else if (type == ParquetValues.FLOATING && Double.isNaN(((Number) value).doubleValue())) {
      throw new FormatException(
          "the column %s holds NaN: if that means no value, write null (in Polars, fill_nan(None)), and otherwise cast the column to text"
              .formatted(TableOptions.quote(schema.name())));
    }
    calendar.check(value, schema.type() == PhysicalType.INT96, schema.name());
    type.print(value, text);
    Limits.check("the text of a page", text.length(), Math.max(Limits.CHUNK_BYTES, values.limit()));
    return text;
  }

  private Object logical(Object stored) {
    if (schema.type() == PhysicalType.INT96) {
      return LogicalTypeConverter.int96ToInstant((byte[]) stored);
    }
    return type.raw() || schema.logicalType() == null
        ? stored
        : LogicalTypeConverter.convert(stored, schema.type(), schema.logicalType());
  }

  private void nextPage() throws IOException {
    ByteBuffer pages = file.from(nextPage, 0);
    var reader = new ThriftCompactReader(pages, 0);
    PageHeader header = PageHeaderReader.read(reader);
    pages = file.from(nextPage, reader.getBytesRead() + header.compressedPageSize());
    pages.position(reader.getBytesRead());
    ByteBuffer page = take(pages, header.compressedPageSize());
    nextPage += pages.position();
    if (header.crc() != null) {
      var crc = new CRC32();
      crc.update(page.duplicate());
      require((int) crc.getValue() == header.crc(), "a page fails its checksum");
    }
    int size = header.uncompressedPageSize();
    switch (header.type()) {
      case DICTIONARY_PAGE ->
          readDictionary(header.dictionaryPageHeader().numValues(), unpack(page, size));
      case DATA_PAGE -> start(header.dataPageHeader(), unpack(page, size));
      case DATA_PAGE_V2 -> start(header.dataPageHeaderV2(), page, size);
      case INDEX_PAGE -> {}
    }
  }

  private void readDictionary(int count, ByteBuffer page) throws IOException {
    require(count <= page.remaining(), "a dictionary is cut off");
    startValues(0, Encoding.PLAIN, page);
    var text = new Encoder(page.remaining());
    var places = new long[count];
    for (int i = 0; i < count; i++) {
      int start = text.length();
      places[i] = ParquetDictionary.place(start, print(count, text).length() - start);
    }
    dictionary = new ParquetDictionary(text.array(), places, false);
    if (holdsNames && cellsLeft / USES_TO_SORT >= count) {
      dictionary = dictionary.inOrder();
    }
  }

  private void start(DataPageHeader header, ByteBuffer page) {
    repetitions = levels(page, schema.maxRepetitionLevel(), header.repetitionLevelEncoding());
    definitions = levels(page, schema.maxDefinitionLevel(), header.definitionLevelEncoding());
    startValues(header.numValues(), header.encoding(), page);
  }

  private void start(DataPageHeaderV2 header, ByteBuffer page, int size) throws IOException {
    repetitions =
        runs(take(page, header.repetitionLevelsByteLength()), schema.maxRepetitionLevel());
    definitions =
        runs(take(page, header.definitionLevelsByteLength()), schema.maxDefinitionLevel());
    int rest = size - page.position();
    startValues(
        header.numValues(),
        header.encoding(),
        header.isCompressed() && rest > 0
            ? unpack(page.slice(), rest)
            : ByteBuffer.allocate(page.remaining()).order(LITTLE_ENDIAN).put(page).flip());
  }

  private void startValues(int cells, Encoding encoding, ByteBuffer page) {
    require(cells >= 0 && cells <= cellsLeft, "its pages hold more than its footer counts");
    cellsLeft -= cells;
    pageCellsLeft = cells;
    values = page;
    this.encoding = encoding;
    decoder = null;
    // A page of nulls may lack even the width, and is never asked for an entry.
    entries =
        encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY
            ? new ParquetRuns(page, page.hasRemaining() ? page.get() & 0xff : 1)
            : null;
  }

  private static ParquetRuns levels(ByteBuffer page, int most, Encoding encoding) {
    require(most == 0 || encoding == Encoding.RLE, "its levels have an obsolete encoding");
    return runs(most == 0 ? NOTHING : take(page, page.getInt()), most);
  }

  private static ParquetRuns runs(ByteBuffer bytes, int most) {
    return new ParquetRuns(bytes, Integer.SIZE - Integer.numberOfLeadingZeros(most));
  }

  private ByteBuffer unpack(ByteBuffer page, int size) throws IOException {
    if (codec == CompressionCodec.UNCOMPRESSED && page.hasArray() && page.remaining() == size) {
      return page.slice().order(LITTLE_ENDIAN);
    }
    return ByteBuffer.wrap(ParquetCodecs.unpack(codec, page, size)).order(LITTLE_ENDIAN);
  }

  private static ByteBuffer take(ByteBuffer from, int length) {
    require(length >= 0 && length <= from.remaining(), "a page is cut off");
    ByteBuffer part = from.slice(from.position(), length);
    from.position(from.position() + length);
    return part;
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalStateException(problem);
    }
  }
}
