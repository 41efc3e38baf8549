package io.tidemark.transfer.backup;

import static io.tidemark.transfer.DurableFiles.sync;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdOutputStream;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.status.Drops;
import io.tidemark.api.write.EvictedNames;
import io.tidemark.core.Epoch;
import io.tidemark.core.TableName;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.formats.CountedLines;
import io.tidemark.formats.Json;
import io.tidemark.net.OwnerOnly;
import io.tidemark.s3.S3Path;
import io.tidemark.transfer.DurableFiles;
import io.tidemark.transfer.DurableFiles.Content;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A backup's files. The checksums are written last, so a folder without them is partial. */
public final class BackupFolder {
  private static final String ROWS = "rows.jsonl.zst";
  static final String DESCRIPTION = "backup.json";
  private static final String ERASURES = "erasures.bin";

  /** Names the table of the erased keys, unless that is the default one. */
  private static final String ERASURES_TABLE = "erasures.table";

  /** Names the log from which the table's own was seeded, if it was. */
  private static final String RESTORED_FROM = "restored-from";

  private static final String SUMS = "SHA256SUMS";
  private static final Pattern SUMS_TEXT =
      Pattern.compile(
          "(\\p{XDigit}{64})  %s\n(\\p{XDigit}{64})  %s\n(?:(\\p{XDigit}{64})  %s\n)?"
              .formatted(DESCRIPTION, ROWS, ERASURES));
  private static final int MAX_SUMS_BYTES = 1024;
  private static final int BUFFER = 1 << 18;

  /**
   * A backup whose files are whole.
   *
   * @param checksum stands for all of its bytes
   */
  public record Checked(
      Backup backup, Path rows, @Nullable ErasureList erasures, String checksum) {}

  private final Path dir;

  /** The files that were made here, with their checksums once they are whole. */
  private final Map<String, String> written = new HashMap<>();

  private long rows;

  /** Takes a folder that is new or empty, to write a backup to. */
  public BackupFolder(Path dir) throws IOException {
    this.dir = dir;
    DurableFiles.makeFolder(dir, OwnerOnly.FOLDER);
    try (var entries = Files.list(dir)) {
      if (entries.findAny().isPresent()) {
        throw new Failure(dir + " is not empty: each backup needs a folder of its own");
      }
    }
    if (!(dir instanceof S3Path)) {
      OwnerOnly.restrict(dir);
    }
  }

  /** Stores rows that come as JSON Lines, and returns how many there were. */
  public long writeRows(InputStream lines) throws IOException {
    rows = 0;
    write(
        ROWS,
        file -> {
          try (var out = new ZstdOutputStream(file, 1).setChecksum(true)) {
            var buffer = new byte[BUFFER];
            for (int count; (count = lines.read(buffer)) >= 0; ) {
              rows += CountedLines.count(buffer, 0, count);
              out.write(buffer, 0, count);
            }
          }
        });
    return rows;
  }

  /** Stores the list of erased keys. It has a checksum of its own, and so may stand alone. */
  public void writeErasures(TableName table, ErasureList list) throws IOException {
    if (!table.isDefault()) {
      write(ERASURES_TABLE, out -> out.write(table.value().getBytes(ISO_8859_1)));
      sync(dir);
    }
    write(ERASURES, list::writeTo);
    sync(dir);
    sync(dir.resolve(".."));
  }

  /** To be called first. It needs no checksum, as a damaged id matches no log. */
  public void writeRestoredFrom(UUID log) throws IOException {
    write(RESTORED_FROM, out -> out.write((log + "\n").getBytes(ISO_8859_1)));
  }

  /** Null if the table was not seeded from another log, or the backup does not say. */
  public static @Nullable UUID restoredFrom(Path dir) throws IOException {
    Path file = dir.resolve(RESTORED_FROM);
    try {
      return Files.exists(file)
          ? UUID.fromString(Files.readString(file, ISO_8859_1).strip())
          : null;
    } catch (IllegalArgumentException e) {
      throw damaged(file, "it names no log");
    }
  }

  /** Makes the backup whole and durable. */
  public void finish(Backup backup) throws IOException {
    byte[] json = Json.mapper().writerWithDefaultPrettyPrinter().writeValueAsBytes(backup);
    write(DESCRIPTION, out -> out.write(json));
    String sums =
        Stream.of(DESCRIPTION, ROWS, ERASURES)
            .filter(written::containsKey)
            .map(name -> written.get(name) + "  " + name + "\n")
            .collect(Collectors.joining());
    write(SUMS, out -> out.write(sums.getBytes(ISO_8859_1)));
    sync(dir);
    sync(dir.resolve(".."));
  }

  /** The same for a set, once each table's folder in this one is whole. */
  public void finish(BackupSet set, Drops drops) throws IOException {
    if (!drops.equals(Drops.NONE)) {
      byte[] dropped = Json.mapper().writeValueAsBytes(drops);
      write(BackupSet.DROPS_SUM, out -> out.write(BackupSet.sumOf(dropped, BackupSet.DROPS)));
      write(BackupSet.DROPS, out -> out.write(dropped));
    }
    byte[] json = Json.mapper().writerWithDefaultPrettyPrinter().writeValueAsBytes(set);
    write(BackupSet.SUM, out -> out.write(BackupSet.sumOf(json, BackupSet.FILE)));
    write(BackupSet.FILE, out -> out.write(json));
    sync(dir);
    sync(dir.resolve(".."));
  }

  /** Deletes what was written here. */
  public void discard() throws IOException {
    for (String name : written.keySet()) {
      Files.deleteIfExists(dir.resolve(name));
    }
    written.clear();
  }

  private void write(String name, Content content) throws IOException {
    Path path = dir.resolve(name);
    MessageDigest digest = sha256();
    DurableFiles.create(
        path, out -> content.writeTo(new DigestOutputStream(out, digest)), OwnerOnly.FILE);
    written.put(name, HexFormat.of().formatHex(digest.digest()));
  }

  /** Reads every byte of a backup, and refuses it by the name of a file that is not whole. */
  public static Checked check(Path dir) throws IOException {
    if (!Files.isDirectory(dir)) {
      throw new Failure("there is no folder " + dir);
    }
    for (String name : List.of(SUMS, DESCRIPTION, ROWS)) {
      if (!Files.isRegularFile(dir.resolve(name))) {
        throw new Failure(
            "%s is missing, so this backup is partial: use another".formatted(dir.resolve(name)));
      }
    }
    Matcher sums;
    try (var in = Files.newInputStream(dir.resolve(SUMS))) {
      sums = SUMS_TEXT.matcher(new String(in.readNBytes(MAX_SUMS_BYTES), ISO_8859_1));
    }
    if (!sums.matches()) {
      throw damaged(dir.resolve(SUMS), "it is not a list of the other files' checksums");
    }
    requireSum(dir.resolve(DESCRIPTION), sums.group(1));
    Backup backup = describe(dir.resolve(DESCRIPTION));
    requireSum(dir.resolve(ROWS), sums.group(2));
    ErasureList erasures = null;
    if (backup.erasures() != null) {
      erasures = readErasures(dir);
      requireSum(dir.resolve(ERASURES), String.valueOf(sums.group(3)));
    }
    return new Checked(backup, dir.resolve(ROWS), erasures, sumOf(dir.resolve(SUMS)));
  }

  /** The folder's backup, if that is of this table and no key had ever been erased from it. */
  public static @Nullable Backup ifNothingErased(Path dir, String table) throws IOException {
    if (!Files.isRegularFile(dir.resolve(SUMS))) {
      return null;
    }
    Backup backup = describe(dir.resolve(DESCRIPTION));
    return backup.spec().name().equals(table) && backup.erasures() == null && !backup.lacksList()
        ? backup
        : null;
  }

  /** Refuses the list of another table, which would delete this one's rows of the same keys. */
  public static ErasureList readErasures(Path dir, String table) throws IOException {
    ErasureList list = readErasures(dir);
    Path label = dir.resolve(ERASURES_TABLE);
    String named =
        Files.exists(label)
            ? Files.readString(label, ISO_8859_1).strip()
            : TableName.DEFAULT.value();
    if (!named.equals(table)) {
      throw new Failure(
          "the erased keys in %s are those of the table %s, not of %s"
              .formatted(dir, named, table));
    }
    return list;
  }

  public static ErasureList readErasures(Path dir) throws IOException {
    Path file = dir.resolve(ERASURES);
    if (!Files.isRegularFile(file)) {
      throw new Failure(file + " is missing: use another backup");
    }
    try (var in = Files.newInputStream(file)) {
      return ErasureList.read(in);
    } catch (MalformedException e) {
      throw damaged(file, String.valueOf(e.getMessage()));
    }
  }

  private static Backup describe(Path file) throws IOException {
    try {
      JsonNode tree = Replies.tree(Files.readAllBytes(file));
      int format = tree.path("format").asInt(0);
      if (format < Backup.OLDEST_FORMAT || format > Backup.FORMAT) {
        throw new Failure(
            "%s has backup format %s, and this release reads up to format %d"
                .formatted(file, tree.path("format"), Backup.FORMAT));
      }
      readStartsAsEpochs(tree.path("cursors"));
      markLoadsOfReleaseTwo(tree);
      return Json.mapper().treeToValue(tree, Backup.class);
    } catch (JacksonException e) {
      throw damaged(file, e.getOriginalMessage());
    }
  }

  /** Release 0.3.0 listed the starts of origins. */
  private static void readStartsAsEpochs(JsonNode tree) {
    if (tree instanceof ObjectNode cursors && cursors.has("restarts")) {
      List<Epoch> epochs =
          cursors
              .remove("restarts")
              .valueStream()
              .map(start ->
                  new Epoch(start.path("process").asLong(), 0, start.path("after").asLong()))
              .toList();
      cursors.set("epochs", Json.mapper().valueToTree(epochs));
    }
  }

  /** Before 0.5.0 a backup did not say whether it had any. A log with every epoch is younger. */
  private static void markLoadsOfReleaseTwo(JsonNode backup) {
    if (!backup.has("features")
        && backup.path("cursors") instanceof ObjectNode cursors
        && cursors.path("sourceless").asBoolean(true)
        && backup.path("position").asLong(0) > 0
        && cursors.at("/epochs/0/after").asLong(1) > 0) {
      cursors
          .withArrayProperty("bookmarks")
          .add(Json.mapper().<JsonNode>valueToTree(EvictedNames.markOfReleaseTwo()));
    }
  }

  private static void requireSum(Path file, String expected) throws IOException {
    if (!sumOf(file).equals(expected)) {
      throw damaged(file, "it does not match its checksum in " + SUMS);
    }
  }

  private static Failure damaged(Path file, String why) {
    return new Failure("%s is damaged (%s): use another backup".formatted(file, why));
  }

  private static String sumOf(Path file) throws IOException {
    try (var in = new DigestInputStream(Files.newInputStream(file), sha256())) {
      in.transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(in.getMessageDigest().digest());
    }
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
