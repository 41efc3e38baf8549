package io.tidemark.load;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.ZipException;

/**
 * Finds the plain files that someone has unpacked from a rotated one, and left beside it. Their
 * times are new, and the original may have moved on to another number since.
 */
final class UnpackedCopies {
  /** How much of a packed file a plain one repeats, the least first. */
  enum Match {
    NONE,
    /** Its start, in lines that a later file may have too. */
    START,
    /** All of it, in such lines. */
    WHOLE,
    SURE
  }

  private record Seen(FileId id, long size) {
    Seen(FeedFile file) {
      this(file.id(), file.size());
    }
  }

  /** By the plain and the packed file, so that each pair is compared once. */
  private final Map<List<Seen>, Match> matches = new HashMap<>();

  private List<Seen> strays = List.of();

  /** Returns those that are surely copies. */
  List<FeedFile> among(List<FeedFile> rotated) throws IOException {
    Set<Seen> seen = rotated.stream().map(Seen::new).collect(Collectors.toSet());
    // A copy stays one after its original is removed.
    matches
        .entrySet()
        .removeIf(pair ->
            pair.getValue() == Match.NONE
                ? !seen.containsAll(pair.getKey())
                : !seen.contains(pair.getKey().getFirst()));
    strays = rotated.stream().filter(file -> isStray(file, rotated)).map(Seen::new).toList();
    Set<String> packedRanks =
        rotated.stream().filter(FeedFile::isPacked).map(FeedFile::rank).collect(Collectors.toSet());
    for (FeedFile plain : rotated) {
      if (!plain.isPacked() && plain.size() > 0 && packedRanks.contains(plain.rank())) {
        for (FeedFile packed : rotated) {
          if (packed.isPacked()
              && packed.isReadable()
              && (packed.modifiedMillis() < plain.modifiedMillis() || hasTimeOf(plain, packed))) {
            compare(plain, packed);
          }
        }
      }
    }
    return matches.isEmpty()
        ? List.of()
        : rotated.stream().filter(file -> of(file) == Match.SURE).toList();
  }

  /** As {@code gunzip -k} leaves it. A packing's original has that time too, but is the elder. */
  private static boolean hasTimeOf(FeedFile plain, FeedFile packed) {
    return plain.modifiedMillis() == packed.modifiedMillis()
        && packed.id().bornMicros() < plain.id().bornMicros();
  }

  /**
   * Whether no rotation can have given it its number: a packed file has that too, and only an older
   * packed one has the number before.
   */
  private static boolean isStray(FeedFile plain, List<FeedFile> rotated) {
    if (plain.isPacked() || !plain.rank().matches("[1-9]\\d{0,2}") || Order.mayWrap(rotated)) {
      return false;
    }
    String number = String.valueOf(Integer.parseInt(plain.rank()) - 1);
    List<FeedFile> before = rotated.stream().filter(file -> file.rank().equals(number)).toList();
    return rotated.stream()
            .anyMatch(file ->
                file.isCompressed()
                    && file.rank().equals(plain.rank())
                    && file.modifiedMillis() < plain.modifiedMillis())
        && !before.isEmpty()
        && before.stream()
            .allMatch(
                file -> file.isCompressed() && file.modifiedMillis() < plain.modifiedMillis());
  }

  /** As of the last call of {@link #among}. A stray may be the copy of a file that is gone. */
  Match of(FeedFile plain) {
    Match found = best(plain);
    return found != Match.SURE && strays.contains(new Seen(plain)) ? Match.WHOLE : found;
  }

  private Match best(FeedFile plain) {
    return matches.entrySet().stream()
        .filter(pair -> pair.getKey().getFirst().equals(new Seen(plain)))
        .map(Map.Entry::getValue)
        .max(Match::compareTo)
        .orElse(Match.NONE);
  }

  private void compare(FeedFile plain, FeedFile packed) throws IOException {
    List<Seen> pair = List.of(new Seen(plain), new Seen(packed));
    if (matches.containsKey(pair)) {
      return;
    }
    try (OpenFeed copy = OpenFeed.open(plain);
        OpenFeed original = OpenFeed.open(packed)) {
      Match match = Match.NONE;
      if (original.startsWithAllOf(copy)) {
        boolean whole = copy.size() == original.size();
        boolean sameDate = Order.isDated(plain) && plain.rank().equals(packed.rank());
        match =
            copy.isUnmistakable(copy.size()) || (whole && (sameDate || hasTimeOf(plain, packed)))
                ? Match.SURE
                : whole ? Match.WHOLE : Match.START;
      }
      matches.put(pair, match);
    } catch (EOFException | ZipException | NoSuchFileException underWay) {
      // The next look tries again.
    }
  }
}
