package io.tidemark.rig.faults;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.tidemark.net.FileTrees;
import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.cluster.Isolation;
import io.tidemark.rig.fleet.Member;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Copies and damages members' folders. */
final class Disks {
  private static final int MAX_FILES = 4;
  private static final int SMALL_VOLUME_MIB = 512;

  private Disks() {}

  /** Copies the folder as a snapshot of its volume would, with the process held still. */
  static void backUp(Member member) throws IOException {
    member.freeze();
    copy(member.place().dir(), backup(member));
    member.heal();
  }

  static void restore(Member member) throws IOException {
    copy(backup(member), member.place().dir());
  }

  /** Cuts a few files short, or flips bytes in them. Returns which, for the log. */
  static List<Path> damage(Member member, boolean truncate, RandomGenerator random)
      throws IOException {
    Map<Path, List<Path>> byFolder;
    try (var all = Files.walk(member.place().dir())) {
      byFolder =
          all.filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
              .sorted()
              .collect(Collectors.groupingBy(Path::getParent, TreeMap::new, Collectors.toList()));
    }
    // A folder is drawn first, or the many chunks would take every blow.
    List<List<Path>> folders = List.copyOf(byFolder.values());
    var damaged = new ArrayList<Path>();
    for (int left = folders.isEmpty() ? 0 : random.nextInt(1, MAX_FILES + 1); left > 0; left--) {
      List<Path> files = folders.get(random.nextInt(folders.size()));
      Path path = files.get(random.nextInt(files.size()));
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        long offset = (long) (random.nextDouble() * file.length());
        if (truncate) {
          file.setLength(offset);
        } else {
          file.seek(offset);
          int old = file.read();
          file.seek(offset);
          file.write(old ^ (1 << random.nextInt(8)));
        }
      }
      damaged.add(member.place().dir().relativize(path));
    }
    return damaged;
  }

  /** Gives a member a volume of its own that is small enough to fill. Needs {@link Isolation}. */
  static Closeable mountSmall(Member member) throws IOException {
    String volume = Files.createDirectories(volume(member)).toString();
    Commands.run("mount", "-t", "tmpfs", "-o", "size=" + SMALL_VOLUME_MIB + "m", "none", volume);
    return () -> Commands.run("umount", "--lazy", volume);
  }

  /** Fills a small volume. Closing the result frees the space. */
  static Closeable fill(Member member) throws IOException {
    Path filler = volume(member).resolve("filler");
    try (OutputStream out = Files.newOutputStream(filler, CREATE, APPEND)) {
      var block = new byte[1 << 20];
      for (int i = 0; i < SMALL_VOLUME_MIB; i++) {
        out.write(block);
      }
    } catch (IOException _) {
      return () -> Files.deleteIfExists(filler);
    }
    throw new IllegalStateException(member.name() + " is not on a small volume");
  }

  private static Path volume(Member member) {
    return Objects.requireNonNull(member.place().dir().getParent());
  }

  private static Path backup(Member member) {
    return volume(member).resolveSibling(member.name() + ".backup");
  }

  private static void copy(Path from, Path to) throws IOException {
    FileTrees.delete(to);
    Commands.run("cp", "-a", from.toString(), to.toString());
  }
}
