package io.tidemark.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import io.tidemark.core.HeapShare;
import io.tidemark.formats.FormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;

/**
 * A row group that is read by {@link ParquetColumn}s. Writers put up to a million rows into one, so
 * any number of threads may read it: they take turns to find some rows in its pages, and do the
 * rest apart.
 */
final class ParquetGroup {
  /** Groups with thousands of columns, or with huge pages, take turns at half of the heap. */
  private static final int HEAP_MEGABYTES = (int) (HeapShare.FILES.bytes() >> 20);

  private static final Semaphore HEAP = new Semaphore(HEAP_MEGABYTES, true);

  private final Path path;
  private final FileSchema schema;
  private final RowGroup group;
  private final ParquetLayout layout;
  private final List<byte[]> names;
  private final long endRow;
  private final ReentrantLock lock = new ReentrantLock();

  /** The key's, and then the tags'. */
  private final List<ParquetColumn> columns = new ArrayList<>();

  /** For each of the layout's lists. */
  private final List<List<ParquetColumn>> lists = new ArrayList<>();

  private final List<ParquetColumn> deadlines = new ArrayList<>();
  private final AtomicInteger heldMegabytes = new AtomicInteger();
  private long nextRow;
  private volatile boolean ended;

  ParquetGroup(Path path, FileSchema schema, RowGroup group, ParquetLayout layout, long firstRow) {
    this.path = path;
    this.schema = schema;
    this.group = group;
    this.layout = layout;
    names = layout.leaves().stream().map(leaf -> leaf.name().getBytes(UTF_8)).toList();
    nextRow = firstRow;
    endRow = firstRow + group.numRows();
  }

  boolean ended() {
    return ended;
  }

  /** How many threads wait for their turn. */
  int queued() {
    return lock.getQueueLength();
  }

  /** Reads rows until none is left, and tells {@code progress} how many. */
  void read(Part.Output out, LongConsumer progress) {
    try {
      readRows(out, progress);
    } finally {
      HEAP.release(heldMegabytes.getAndSet(0));
    }
  }

  private void readRows(Part.Output out, LongConsumer progress) {
    var rows = new ParquetBatch();
    for (long first; (first = take(rows)) >= 0; rows.clear()) {
      for (int row = 0; row < rows.rows(); row++) {
        try {
          out.row(first + row + 1, rows.build(row, out.tags()));
        } catch (IllegalArgumentException e) {
          ended = true;
          throw FormatException.at("row " + (first + row + 1), e);
        }
      }
      progress.accept(rows.rows());
    }
  }

  /** Returns how many rows of the file come before these, or -1 if none was left. */
  private long take(ParquetBatch rows) {
    lock.lock();
    try {
      if (ended) {
        return -1;
      } else if (columns.isEmpty()) {
        open();
      }
      long first = nextRow;
      for (; nextRow < endRow && !rows.isFull(); nextRow++) {
        addRow(rows);
      }
      if (nextRow == endRow) {
        ParquetColumn.require(
            columns.stream().allMatch(ParquetColumn::ended)
                && lists.stream().flatMap(List::stream).allMatch(ParquetColumn::ended),
            "it has more rows than its footer counts");
        columns.clear();
        lists.clear();
        deadlines.clear();
        ended = true;
      }
      return first;
    } catch (FileSystemException e) {
      ended = true;
      throw new UncheckedIOException(e.getMessage(), e);
    } catch (IOException | RuntimeException e) {
      ended = true;
      throw FormatException.at("row " + (nextRow + 1), explain(e));
    } finally {
      lock.unlock();
    }
  }

  private static IllegalArgumentException explain(Exception failure) {
    return failure instanceof IllegalArgumentException said
        ? said
        : new FormatException(
            "the data cannot be decoded (%s)"
                .formatted(Objects.requireNonNullElse(failure.getMessage(), "a page is cut off")),
            failure);
  }

  private void open() throws IOException {
    var whole = new ParquetBytes(path);
    long bytes = 0;
    for (SchemaNode.PrimitiveNode leaf : layout.allLeaves()) {
      bytes += ParquetColumn.heapBytes(whole, group.columns().get(leaf.columnIndex()));
    }
    int megabytes = Math.clamp(bytes >> 20, 1, HEAP_MEGABYTES);
    HEAP.acquireUninterruptibly(megabytes);
    heldMegabytes.set(megabytes);
    for (SchemaNode.PrimitiveNode leaf : layout.leaves()) {
      columns.add(
          open(whole, leaf, ParquetValues.ofEach(leaf), layout.listsTags() && columns.size() == 1));
    }
    for (ParquetList list : layout.lists()) {
      lists.add(new ArrayList<>());
      for (SchemaNode.PrimitiveNode leaf : list.leaves()) {
        lists.getLast().add(open(whole, leaf, list.typeOf(leaf), false));
      }
    }
    for (SchemaNode.PrimitiveNode leaf : layout.deadlineLeaves()) {
      deadlines.add(open(whole, leaf, ParquetValues.ofEach(leaf), false));
    }
  }

  private ParquetColumn open(
      ParquetBytes whole, SchemaNode.PrimitiveNode leaf, ParquetValues type, boolean sorted)
      throws IOException {
    int index = leaf.columnIndex();
    return new ParquetColumn(
        whole,
        group.columns().get(index),
        schema.getColumn(index),
        type,
        layout.calendar(),
        sorted);
  }

  private void addDeadlines(ParquetBatch rows) throws IOException {
    ParquetColumn deadline = deadlines.getLast();
    do {
      if (!deadline.isNull()) {
        if (deadlines.size() == 1) {
          rows.deadlines.add(ParquetBatch.EVERY_TAG, 0, 0);
        } else if (deadlines.getFirst().isNull()) {
          throw ParquetTags.nameless();
        } else {
          deadlines.getFirst().addTo(rows.deadlines);
        }
        deadline.addTo(rows.deadlines);
      }
      for (ParquetColumn column : deadlines) {
        column.advance();
      }
      ParquetColumn.require(
          deadlines.getFirst().continuesRow() == deadline.continuesRow(),
          "its names and deadlines do not pair up");
    } while (deadline.continuesRow());
  }

  private void addRow(ParquetBatch rows) throws IOException {
    ParquetColumn key = columns.getFirst();
    if (key.isEmpty() && !key.ended()) {
      throw ParquetLayout.keyless();
    }
    key.addTo(rows.keys);
    key.advance();
    if (layout.listsTags()) {
      addList(columns.get(1), columns.getLast(), rows);
    } else {
      for (int i = 1; i < columns.size(); i++) {
        ParquetColumn tag = columns.get(i);
        if (layout.keepsEmpty() ? !tag.isNull() : !tag.isEmpty()) {
          rows.names.add(names.get(i), 0, names.get(i).length);
          tag.addTo(rows.values);
        } else if (layout.merges()) {
          rows.addRemoval(names.get(i), 0, names.get(i).length);
        }
        tag.advance();
      }
      for (int i = 0; i < lists.size(); i++) {
        layout.lists().get(i).addTo(rows, lists.get(i), layout);
      }
    }
    if (!deadlines.isEmpty()) {
      addDeadlines(rows);
    }
    rows.endRow();
  }

  private void addList(ParquetColumn name, ParquetColumn value, ParquetBatch rows)
      throws IOException {
    boolean namesAlone = columns.size() == 2;
    rows.namesFrom(name.dictionary());
    do {
      if (!value.isNull() || (layout.keepsNullValues() && !name.isNull())) {
        if (name.isNull()) {
          throw ParquetTags.nameless();
        }
        if (value.isNull() && layout.merges()) {
          int start = rows.joined.length();
          name.appendTo(rows.joined);
          rows.addRemoval(rows.joined.array(), start, rows.joined.length() - start);
        } else if (namesAlone || value.isNull()) {
          name.addTo(rows.names);
          rows.values.add(ParquetTags.NO_VALUE, 0, 0);
        } else {
          name.addPairsTo(rows, value);
        }
      }
      name.advance();
      if (!namesAlone) {
        value.advance();
      }
      ParquetColumn.require(
          name.continuesRow() == value.continuesRow(), "its names and values do not pair up");
    } while (name.continuesRow());
  }
}
