package io.tidemark.cli.accidents;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Repeats what {@link TracedMain}s did to their folders, one step at a time, on a copy from before
 * they started. After each step the copy is what a kill of them all would have left there.
 */
final class DiskSteps implements AutoCloseable {
  private final Path original;
  private final Path copy;
  private final Iterator<String[]> steps;
  private final Map<String, RandomAccessFile> open = new HashMap<>();

  DiskSteps(List<Path> traces, Path original, Path copy) throws IOException {
    this.original = original;
    this.copy = copy;
    var all = new ArrayList<String[]>();
    for (Path trace : traces) {
      String text = Files.readString(trace);
      text.substring(0, text.lastIndexOf('\n'))
          .lines()
          .forEach(line -> all.add(line.split("\t", -1)));
    }
    all.sort(Comparator.comparingLong(step -> Long.parseLong(step[0])));
    steps = all.iterator();
  }

  /** Takes the next step that changes anything, and returns its kind and file; null at the end. */
  String next() throws IOException {
    while (steps.hasNext()) {
      String[] step = steps.next();
      if (take(step)) {
        return step[1] + " " + original.relativize(Path.of(step[2]));
      }
    }
    return null;
  }

  private boolean take(String[] step) throws IOException {
    Path path = inCopy(step[2]);
    return switch (step[1]) {
      case "open" -> {
        boolean isNew = Files.notExists(path);
        Files.createDirectories(path.getParent());
        open.put(step[3], new RandomAccessFile(path.toFile(), "rw"));
        yield isNew;
      }
      case "write" ->
          write(open.get(step[3]), Long.parseLong(step[4]), Base64.getDecoder().decode(step[5]));
      case "truncate" -> {
        RandomAccessFile file = open.get(step[3]);
        long before = file.length();
        file.setLength(Long.parseLong(step[4]));
        yield file.length() != before;
      }
      case "rename" -> Files.exists(Files.move(path, inCopy(step[3]), ATOMIC_MOVE));
      case "delete" -> Files.deleteIfExists(path);
      default -> throw new IllegalArgumentException(step[1]);
    };
  }

  private static boolean write(RandomAccessFile file, long position, byte[] bytes)
      throws IOException {
    var before = new byte[bytes.length];
    file.seek(position);
    boolean same = file.read(before) == bytes.length && Arrays.equals(before, bytes);
    file.seek(position);
    file.write(bytes);
    return !same;
  }

  private Path inCopy(String path) {
    return copy.resolve(original.relativize(Path.of(path)));
  }

  @Override
  public void close() throws IOException {
    for (RandomAccessFile file : open.values()) {
      file.close();
    }
  }
}
