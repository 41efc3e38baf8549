package io.tidemark.origin.parts;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Node;
import io.tidemark.core.Selection;
import io.tidemark.core.io.Disk;
import io.tidemark.origin.control.Placement;
import io.tidemark.stream.Directory;
import io.tidemark.stream.Follower;
import io.tidemark.stream.StreamSettings;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Gives each part a feed of its own groups' excerpts, with a folder of its own. So a part comes or
 * goes without a break in any other's stream. On the control loop.
 */
final class PartFeeds {
  private final TableServer.Loops loops;
  private final Disk disk;
  private final Node self;
  private final Directory directory;
  private final Bulk bulk;
  private final StreamSettings settings;

  /** The parts whose folders are being closed or deleted. */
  private final Set<Integer> busy = new HashSet<>();

  /** Those that may have a folder, which at first is any. */
  private final Set<Integer> onDisk = new TreeSet<>();

  PartFeeds(
      TableServer.Loops loops,
      Disk disk,
      Node self,
      Directory directory,
      Bulk bulk,
      StreamSettings settings) {
    this.loops = loops;
    this.disk = disk;
    this.self = self;
    this.directory = directory;
    this.bulk = bulk;
    this.settings = settings;
    IntStream.range(0, Placement.PARTS).forEach(onDisk::add);
  }

  /** Empty while the part's last feed has yet to let go of the folder. */
  Optional<Follower> open(int part) {
    if (busy.contains(part)) {
      return Optional.empty();
    }
    onDisk.add(part);
    // Builds need the outline.
    var selection = new Selection(Placement.groupsOf(part), true);
    return Optional.of(
        new Follower(
            loops.stream(),
            disk.folder(HeldPart.nameOf(part)),
            self,
            selection,
            directory,
            bulk,
            settings));
  }

  /** Leaves the part's folder alone until this has ended. */
  void await(int part, CompletableFuture<?> use) {
    busy.add(part);
    use.whenCompleteAsync((_, _) -> busy.remove(part), loops.control().loop());
  }

  boolean isEmpty() {
    return onDisk.isEmpty();
  }

  /** Deletes the log of all other parts, which may hold erased rows. */
  void keepOnly(Collection<Integer> parts) {
    for (int part : List.copyOf(onDisk)) {
      if (!parts.contains(part) && !busy.contains(part)) {
        await(
            part,
            loops
                .control()
                .offload(() -> {
                  disk.deleteFolder(HeldPart.nameOf(part));
                  return part;
                })
                .thenAccept(onDisk::remove));
      }
    }
  }
}
