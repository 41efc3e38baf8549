package io.tidemark.load;

import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One path of a followed file, and the names that rotating it under that path gives. */
final class FeedName {
  final Path path;
  final Path folder;
  private final Pattern rotated;

  /** Where logrotate's {@code create} moves a file that a producer made just before it. */
  private final Pattern displaced;

  FeedName(Path path) {
    this.path = path;
    this.folder = path.resolveSibling("");
    String name = path.getFileName().toString();
    displaced = Pattern.compile(Pattern.quote(name) + "-(\\d{10})\\.backup");
    int dot = name.lastIndexOf('.') > 0 ? name.lastIndexOf('.') : name.length();
    // feed.jsonl.1, feed.jsonl-20270105, feed.1.jsonl or feed-2027-01-05.jsonl; not feed-2.jsonl.
    // Any further ending counts as packing, so that no file is passed over for an unknown one.
    rotated =
        Pattern.compile(
            "(?:%s([-._]\\d[-._\\dT]*?)|%s(\\.\\d+|[-._]\\d{4}[-._\\dT]*)%s)((?:\\.\\d?[a-zA-Z]\\w*)*)"
                .formatted(
                    Pattern.quote(name),
                    Pattern.quote(name.substring(0, dot)),
                    Pattern.quote(name.substring(dot))));
  }

  /** See {@link LogFile}. */
  record Ending(String rank, String packing) {
    static final Ending NONE = new Ending("", "");
  }

  /** Empty unless the file has a rotated name. */
  Optional<Ending> ending(Path file) {
    Matcher aside = displaced.matcher(file.getFileName().toString());
    if (aside.matches()) {
      return Optional.of(new Ending(aside.group(1), ""));
    }
    Matcher name = rotated.matcher(file.getFileName().toString());
    return name.matches() && !LogFile.isBackup(file)
        ? Optional.of(
            new Ending(
                name.group(name.group(1) != null ? 1 : 2).substring(1),
                LogFile.packingOf(name.group(3))))
        : Optional.empty();
  }

  /** Whether it has a rotated name, or this name and then a date in any format. */
  boolean mayBeRotated(Path file) {
    String dated = Pattern.quote(path.getFileName().toString()) + "[-._]?\\d{4}.*";
    return isRotated(file)
        || (file.getFileName().toString().matches(dated) && !LogFile.isBackup(file));
  }

  boolean isRotated(Path file) {
    return ending(file).isPresent();
  }
}
