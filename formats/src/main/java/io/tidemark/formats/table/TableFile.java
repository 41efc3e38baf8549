package io.tidemark.formats.table;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import io.tidemark.formats.FormatException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** One file of a table. Its name gives its format. */
public record TableFile(Path path, Format format, Packing packing, long bytes) {
  /** The most that {@code zstd --long} can ask for. A file takes only the window that it names. */
  private static final int ZSTD_WINDOW_LOG = 31;

  /** How rows are written. */
  public enum Format {
    JSONL,
    CSV,
    PARQUET;

    /** The one that a file's name promises, before any ending for its packing. */
    public static Optional<Format> byName(Path path) {
      var endings =
          new ArrayList<>(
              List.of(path.getFileName().toString().toLowerCase(Locale.ROOT).split("\\.", -1)));
      if (Packing.byName(path) != Packing.PLAIN && endings.size() > 1) {
        endings.removeLast();
      }
      return Optional.ofNullable(FORMATS.get(endings.getLast()));
    }
  }

  /** How the whole file is compressed. */
  public enum Packing {
    PLAIN,
    GZIP,
    ZSTD;

    /** The one that a file's name promises. */
    public static Packing byName(Path path) {
      String name = path.getFileName().toString().toLowerCase(Locale.ROOT);
      return PACKINGS.getOrDefault(name.substring(name.lastIndexOf('.') + 1), PLAIN);
    }

    /** Closing the result ends the content, and leaves {@code out} open. */
    public OutputStream pack(OutputStream out) throws IOException {
      var kept =
          new BufferedOutputStream(out) {
            @Override
            public void close() throws IOException {
              flush();
            }
          };
      return switch (this) {
        case PLAIN -> kept;
        case GZIP -> new GZIPOutputStream(kept, 1 << 16);
        case ZSTD -> new ZstdOutputStream(kept).setChecksum(true);
      };
    }
  }

  private static final Map<String, Format> FORMATS =
      Map.of(
          "jsonl",
          Format.JSONL,
          "ndjson",
          Format.JSONL,
          "json",
          Format.JSONL,
          "csv",
          Format.CSV,
          "parquet",
          Format.PARQUET);
  private static final Map<String, Packing> PACKINGS =
      Map.of("gz", Packing.GZIP, "zst", Packing.ZSTD, "zstd", Packing.ZSTD);

  /**
   * The given files, and the parts in the given folders at any depth.
   *
   * @param format for files whose names do not give one
   */
  public static List<TableFile> find(List<Path> paths, @Nullable Format format) throws IOException {
    var files = new ArrayList<TableFile>();
    var entrances = new ArrayList<>(paths);
    for (Path path : paths) {
      var parts = new TreeSet<Path>();
      var folders = new ArrayList<Path>();
      if (Files.isDirectory(path)) {
        JobFolders.walk(path, folders::add, parts::add);
      } else {
        parts.add(path);
      }
      Stream.concat(folders.stream(), parts.stream())
          .filter(each -> Files.isSymbolicLink(each) && Files.exists(each))
          .forEach(entrances::add);
      if (parts.isEmpty()) {
        throw new FormatException(path + ": the folder holds no part of a table");
      }
      for (Path part : parts) {
        files.add(of(part, format));
      }
    }
    JobFolders.checkAbove(entrances);
    var seen = new HashSet<Path>();
    for (TableFile file : files) {
      if (!seen.add(file.path.toAbsolutePath().normalize())) {
        throw new FormatException(file.path + " is given twice");
      }
    }
    return files;
  }

  /** A folder and those in it that {@link #find} reads, with parts or without. */
  public static List<Path> folders(Path folder) throws IOException {
    var folders = new ArrayList<Path>();
    JobFolders.walk(folder, folders::add, _ -> {});
    return folders;
  }

  /** One file, wherever it lies. */
  public static TableFile of(Path path, @Nullable Format otherwise) throws IOException {
    if (!Files.exists(path)) {
      throw new NoSuchFileException(path.toString());
    } else if (!Files.isRegularFile(path)) {
      throw new FormatException(
          path + " is not a regular file, so a retry could not read it again");
    }
    Format format = Format.byName(path).orElse(otherwise);
    if (format == null) {
      throw new FormatException(
          path
              + " does not end in .jsonl, .csv or .parquet (then perhaps .gz or .zst): rename or move it, or give --format");
    }
    return new TableFile(path, format, packing(path, Packing.byName(path)), Files.size(path));
  }

  /**
   * The first bytes know best: pandas gives the ending .gz to Parquet with gzip inside, and a
   * download may unpack a file and keep its name. One with hardly any bytes was cut off.
   */
  private static Packing packing(Path path, Packing byName) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      return switch (HexFormat.of().formatHex(in.readNBytes(4))) {
        case "50415231" -> Packing.PLAIN;
        case "28b52ffd" -> Packing.ZSTD;
        case String start when start.startsWith("1f8b") -> Packing.GZIP;
        case String skippable when skippable.matches("5.2a4d18") -> Packing.ZSTD;
        case String start -> start.length() < 8 ? byName : Packing.PLAIN;
      };
    }
  }

  /** How a place in this file begins, before its number. */
  public String placePrefix() {
    return path + (format == Format.PARQUET ? " row" : " line");
  }

  /** Opens the content, and tells {@code progress} of the file's bytes as they are read. */
  InputStream open(LongConsumer progress) throws IOException {
    if (bytes == 0 && packing != Packing.PLAIN) {
      throw new EOFException();
    }
    InputStream in =
        new FilterInputStream(Files.newInputStream(path)) {
          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            int count = super.read(into, offset, length);
            progress.accept(Math.max(0, count));
            return count;
          }
        };
    try {
      return switch (packing) {
        case PLAIN -> in;
        // The JDK's reader ends without a word at a later member whose header is cut or damaged.
        case GZIP ->
            GzipCompressorInputStream.builder()
                .setInputStream(new BufferedInputStream(in, 1 << 16))
                .setDecompressConcatenated(true)
                .get();
        case ZSTD -> new ZstdInputStream(in).setLongMax(ZSTD_WINDOW_LOG);
      };
    } catch (IOException e) {
      in.close();
      throw e;
    }
  }
}
