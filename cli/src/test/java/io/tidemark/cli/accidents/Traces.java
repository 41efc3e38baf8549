package io.tidemark.cli.accidents;

import io.tidemark.core.codec.Decoder;
import io.tidemark.simkit.Residue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/** Reads a folder as an auditor would: every byte of every file, and whatever zstd can unpack. */
final class Traces {
  private static final int BLOCK_BYTES = 128 << 10;
  private static final int ID_BYTES = 32;

  private Traces() {}

  /** A file of chunks has a checksum after each block, which breaks up a large zstd frame. */
  private static byte[] withoutChecksums(Path file, byte[] stored) throws IOException {
    Path index = file.resolveSibling(file.getFileName().toString().replace(".chunks", ".index"));
    if (index.equals(file) || !Files.exists(index)) {
      return new byte[0];
    }
    var starts = new TreeSet<>(List.of(0L, (long) stored.length));
    byte[] entries = Files.readAllBytes(index);
    for (int at = 1 + ID_BYTES; at + Long.BYTES <= entries.length; at += ID_BYTES + Long.BYTES) {
      starts.add(new Decoder(Arrays.copyOfRange(entries, at, at + Long.BYTES)).i64());
    }
    var plain = new ByteArrayOutputStream();
    for (long at = 0; at < stored.length; ) {
      long end = Math.min(at + BLOCK_BYTES + Long.BYTES, starts.higher(at));
      plain.write(stored, (int) at, (int) Math.max(0, end - at - Long.BYTES));
      at = end;
    }
    return plain.toByteArray();
  }

  /** The files, from the folder's own name on, that hold any of these words. */
  static List<String> of(Path dir, List<String> words) throws IOException {
    try (var paths = Files.walk(dir)) {
      var found = new ArrayList<String>();
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        if (Residue.holds(bytes, words) || Residue.holds(withoutChecksums(file, bytes), words)) {
          found.add(dir.getParent().relativize(file).toString());
        }
      }
      return found;
    } catch (NoSuchFileException | UncheckedIOException _) {
      return of(dir, words); // It may only have been renamed.
    }
  }
}
