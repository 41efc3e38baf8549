package io.tidemark.origin.upgrade;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a member kept in Ratis's folder.
 *
 * @param vote whom it voted for in the term, which may be {@link #NOBODY}; null if it has not
 * @param snapshot the newest one, with the place of the last entry that it covers
 * @param entries those after the snapshot, or all from index 0
 */
public record RatisLog(
    long term, @Nullable String vote, @Nullable Entry snapshot, List<Entry> entries) {
  /** No member may have this name, so the vote of the term is spent. */
  public static final String NOBODY = "(nobody)";

  private static final Pattern SNAPSHOT = Pattern.compile("snapshot\\.(\\d+)_(\\d+)");

  /** Those that Ratis made for itself, at the start of each term, have no bytes. */
  public record Entry(long term, long index, byte[] bytes) {}

  /** The one folder under {@code raft/} that is named by a group's id, if there is any. */
  public static Optional<Path> find(Path raft) throws IOException {
    List<Path> groups =
        list(raft).stream()
            .filter(path -> path.getFileName().toString().matches("[-0-9a-f]{36}"))
            .toList();
    if (groups.size() > 1) {
      throw new IOException(raft + " holds more than one Raft log: remove those of other clusters");
    }
    return groups.stream().findAny();
  }

  /**
   * Reads a group's folder.
   *
   * @throws MalformedException if it is damaged, beyond a torn end or an emptied term file
   */
  public static RatisLog read(Path group) throws IOException {
    Entry snapshot = newestSnapshot(group.resolve("sm"));
    List<Entry> entries = entriesAfter(snapshot, group.resolve("current"));
    Entry last = entries.isEmpty() ? snapshot : entries.getLast();
    long lastTerm = last == null ? 0 : last.term;

    // A full disk can leave the term file empty, and the vote is then unknown.
    Path file = group.resolve("current/raft-meta");
    if (!Files.exists(file) || Files.size(file) == 0) {
      return new RatisLog(lastTerm, NOBODY, snapshot, entries);
    }
    var saved = new Properties();
    try (var in = Files.newInputStream(file)) {
      saved.load(in);
      long term = Long.parseLong(saved.getProperty("term"));
      String vote = term < lastTerm ? NOBODY : saved.getProperty("votedFor", NOBODY);
      return new RatisLog(
          Math.max(term, lastTerm), vote.isEmpty() ? null : vote, snapshot, entries);
    } catch (IllegalArgumentException e) {
      throw new MalformedException("raft-meta holds no term");
    }
  }

  private static @Nullable Entry newestSnapshot(Path folder) throws IOException {
    var newest =
        list(folder).stream()
            .map(file -> SNAPSHOT.matcher(file.getFileName().toString()))
            .filter(name -> name.matches())
            .max(Comparator.comparingLong(name -> Long.parseLong(name.group(2))))
            .orElse(null);
    if (newest == null) {
      return null;
    }
    byte[] state = Files.readAllBytes(folder.resolve(newest.group()));
    Path sum = folder.resolve(newest.group() + ".md5");
    Decoder.require(
        Files.exists(sum) && new String(Files.readAllBytes(sum), US_ASCII).startsWith(md5(state)),
        newest.group() + " fails its checksum");
    return new Entry(Long.parseLong(newest.group(1)), Long.parseLong(newest.group(2)), state);
  }

  private static String md5(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static List<Entry> entriesAfter(@Nullable Entry snapshot, Path folder)
      throws IOException {
    long base = snapshot == null ? -1 : snapshot.index;
    List<RatisSegment> segments =
        list(folder).stream()
            .flatMap(file -> RatisSegment.named(file).stream())
            .filter(segment -> segment.last() >= base)
            .sorted(Comparator.comparingLong(RatisSegment::first))
            .toList();
    var entries = new ArrayList<Entry>();
    for (RatisSegment segment : segments) {
      for (Entry entry : segment.entries()) {
        if (snapshot != null && isOverruled(entry, snapshot)) {
          return List.of();
        }
        if (entry.index > base) {
          Decoder.require(
              entry.index == base + 1 + entries.size(),
              "entries are missing before " + segment.file().getFileName());
          entries.add(entry);
        }
      }
    }
    return entries;
  }

  /** A leader's snapshot may have arrived over entries of a leader that it had deposed. */
  private static boolean isOverruled(Entry entry, Entry snapshot) {
    return entry.index == snapshot.index
        ? entry.term != snapshot.term
        : entry.index > snapshot.index && entry.term < snapshot.term;
  }

  private static List<Path> list(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (var files = Files.list(folder)) {
      return files.toList();
    }
  }
}
