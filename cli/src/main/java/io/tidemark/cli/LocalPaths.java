package io.tidemark.cli;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads every argument that is a {@link Path}. */
final class LocalPaths {
  /** One slash is enough, as in {@code dbfs:/backups}. */
  private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*:/");

  private LocalPaths() {}

  /** A URL is a valid relative path too, so a backup to one would land in a local folder. */
  static Path parse(String text) {
    if (URL.matcher(text).lookingAt()) {
      throw new IllegalArgumentException(
          "'%s' is a URL, which this argument does not take: copy it with your store's own tool"
              .formatted(text));
    }
    return Path.of(text);
  }
}
