package io.tidemark.cli.accidents;

import io.tidemark.simkit.Residue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads a folder as an auditor would: every byte of every file, and whatever zstd can unpack. */
final class Traces {
  private Traces() {}

  /** The files, from the folder's own name on, that hold any of these words. */
  static List<String> of(Path dir, List<String> words) throws IOException {
    try (var paths = Files.walk(dir)) {
      var found = new ArrayList<String>();
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (Residue.holds(Files.readAllBytes(file), words)) {
          found.add(dir.getParent().relativize(file).toString());
        }
      }
      return found;
    } catch (NoSuchFileException | UncheckedIOException _) {
      return of(dir, words); // It may only have been renamed.
    }
  }
}
