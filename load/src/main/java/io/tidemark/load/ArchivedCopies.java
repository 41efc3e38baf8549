package io.tidemark.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the copy that was made of a followed file in a subfolder before it was truncated, as
 * logrotate's {@code olddir} does. Backups lie in subfolders too, so a file there is never read
 * from its first line.
 */
record ArchivedCopies(LogFolder folder, OpenFiles open) {
  /** The copy from before a truncation that was just seen, if there is one. */
  @Nullable LogFile ofTruncated(FileOffset saved) throws IOException, AmbiguousRotation {
    LogFile usual = inSubfolder(saved);
    if (usual != null) {
      return usual;
    }
    List<LogFile> recent =
        folder.search().stream()
            .filter(file -> file.size() > 0 && !file.id().mayBe(saved.file()))
            .filter(file -> file.modifiedMillis() >= saved.modifiedMillis())
            .toList();
    LogFile only = recent.size() == 1 ? recent.getFirst() : null;
    return only != null && only.isReadable() && open.of(only).holds(saved) ? only : null;
  }

  private @Nullable LogFile inSubfolder(FileOffset saved) throws IOException, AmbiguousRotation {
    List<LogFile> all = RotationOrder.byTime(folder.archived(0));
    List<LogFile> later = all.stream().filter(file -> isLater(file, saved)).toList();
    if (later.size() > 1) {
      throw question(later);
    } else if (all.isEmpty()) {
      return null;
    }
    // Once it is compressed, it has the time that the followed file had before the rotation.
    LogFile last = all.getLast();
    long bornMillis = TimeUnit.MICROSECONDS.toMillis(last.id().bornMicros());
    return Math.max(last.modifiedMillis(), bornMillis) >= saved.modifiedMillis()
            && open.of(last).holds(saved)
        ? last
        : null;
  }

  /** The files that were written there since the record, and have its saved bytes. */
  List<LogFile> since(FileOffset saved, long horizonMillis) throws IOException, AmbiguousRotation {
    var copies = new ArrayList<LogFile>();
    for (LogFile file : folder.archived(saved.modifiedMillis())) {
      if (isLater(file, saved)
          && file.modifiedMillis() > horizonMillis
          && (!file.isReadable() || (!open.isEmpty(file) && open.of(file).holds(saved)))) {
        copies.add(file);
      }
    }
    return copies;
  }

  /**
   * The files there that were written since the record, but for the known ones and their copies.
   */
  List<LogFile> writtenAfter(FileOffset saved, List<TrackedFile> known)
      throws IOException, AmbiguousRotation {
    var others = new ArrayList<LogFile>();
    OpenFile current = known.getLast().content();
    for (LogFile file : folder.archived(0)) {
      if (isLater(file, saved)
          && known.stream().noneMatch(each -> file.id().isSurely(each.saved().file()))) {
        boolean spare =
            current != null
                && file.isReadable()
                && open.of(file).repeats(saved)
                && current.startsWithAllOf(open.of(file));
        if (!spare) {
          others.add(file);
        }
      }
    }
    return others;
  }

  /**
   * Those of these files there that are not known, and may have been written after one that
   * followed them. A compressed one has no birth to tell, so it counts unless it is a known one's.
   */
  List<LogFile> writtenLate(List<LogFile> there, List<TrackedFile> known, long horizonMillis)
      throws IOException, AmbiguousRotation {
    var late = new ArrayList<LogFile>();
    for (LogFile file : there) {
      boolean follows = false;
      boolean isKnown = file.modifiedMillis() <= horizonMillis;
      for (TrackedFile each : isKnown ? List.<TrackedFile>of() : known) {
        FileOffset saved = each.saved();
        long born = file.isPacked() ? 0 : file.id().bornMicros();
        follows |= (born == 0 || born < saved.file().bornMicros()) && isLater(file, saved);
        isKnown |= file.id().mayBe(saved.file()) || (born == 0 && isCopy(file, each));
      }
      if (follows && !isKnown) {
        late.add(file);
      }
    }
    return late;
  }

  private boolean isCopy(LogFile file, TrackedFile of) throws IOException, AmbiguousRotation {
    return file.isPacked()
        ? file.modifiedMillis() == of.saved().modifiedMillis()
            || (file.isReadable()
                && file.unpacksTo(of.saved().size())
                && open.of(file).holds(of.saved()))
        : of.content() != null && of.content().startsWithAllOf(open.of(file));
  }

  /** Throws if a rotated file that is gone got more lines, and was then compressed there. */
  void requireNoneLonger(FileOffset gone) throws IOException, AmbiguousRotation {
    for (LogFile file : since(gone, 0)) {
      if (file.isReadable()
          && open.of(file).repeats(gone)
          && open.of(file).size() > gone.offset()) {
        throw new AmbiguousRotation(
            "%s starts like a rotated file that was saved up to line %d, and has more lines. If it is that file, move it beside %s. Otherwise move it out of the subfolders. Then follow again"
                .formatted(file, gone.line(), folder.path));
      }
    }
  }

  private static boolean isLater(LogFile file, FileOffset saved) {
    return file.size() > 0 && file.modifiedMillis() > saved.modifiedMillis();
  }

  AmbiguousRotation question(List<LogFile> copies) {
    return new AmbiguousRotation(
        "lines of %s may be missing: it may have been copied to %s and truncated. If so, move the copies that are not saved into its folder. If those are spare copies, move them out of its subfolders. Then follow again"
            .formatted(folder.path, copies));
  }
}
