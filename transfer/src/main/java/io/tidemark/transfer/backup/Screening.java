package io.tidemark.transfer.backup;

import io.tidemark.api.erasure.BacklogScreens;
import io.tidemark.api.erasure.ErasureHistory;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.ErasureWatch;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.api.erasure.Screen;
import io.tidemark.api.erasure.Withheld;
import io.tidemark.api.write.Copy;
import io.tidemark.core.source.Cursors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sources and named writers send again all that came after a backup, also what a later erasure has
 * removed.
 */
final class Screening {
  private Screening() {}

  /** What a restore with this list must keep from them. */
  static Withheld of(ErasureList list, ErasureOverlap overlap, Backup backup) {
    ErasureHistory erasureHistory = list.erasureHistory();
    var watched = new IdentityHashMap<ErasureWatch, Map<KeyHash, Map<String, Long>>>();
    var undated = new HashMap<KeyHash, Map<String, Long>>();
    var since = new HashSet<KeyHash>();
    list.entries()
        .filter(key -> !overlap.holds().test(key.position()))
        .forEach(key -> {
          since.add(key.hash());
          ErasureWatch watch = erasureHistory.watchOn(key);
          if (watch != null) {
            watched
                .computeIfAbsent(watch, _ -> new HashMap<>())
                .put(key.hash(), watch.seen().keys().getOrDefault(key.hash(), Map.of()));
          } else {
            // Any record so far may be older than that erasure. An inherited screen does not rule
            // that out: it may be for a later backup, or an earlier erasure.
            undated.put(key.hash(), Map.of());
          }
        });
    var screens = new ArrayList<>(erasureHistory.withheld().screens());
    screens.addAll(BacklogScreens.of(list).screens());
    var through = new HashMap<String, Long>();
    for (ErasureWatch watch : erasureHistory.watches()) {
      through.putAll(watch.seen().through());
      if (watched.containsKey(watch)) {
        screens.add(new Screen(through, watched.get(watch)));
      }
    }
    // The first watch came after them all.
    Map<String, Long> ends =
        erasureHistory.watches().isEmpty()
            ? erasureHistory.offsets()
            : erasureHistory.watches().getFirst().seen().through();
    boolean noneNoted = erasureHistory.watches().isEmpty() && ends.isEmpty();
    // A standby's seed can have erasures that it has yet to copy.
    boolean ahead = list.followed() != null && erasureHistory.seeded() == null;
    screens.add(
        noneNoted || ahead ? Screen.open(undated) : new Screen(ends, undated, /* dated= */ false));
    var withheld = new Withheld(screens.stream().map(screen -> beyond(backup, screen)).toList());
    // Named writers may count otherwise in another log, and start at 1 once they move to a standby.
    return list.logId().equals(backup.logId()) && !awaitsWriters(backup.cursors())
        ? withheld
        : withheld.withoutNumbers().plus(new Withheld(List.of(Screen.openToWriters(since))));
  }

  private static boolean awaitsWriters(Cursors cursors) {
    return cursors.writers().stream().anyMatch(Cursors.Writer::copied)
        || cursors.sources().stream()
            .anyMatch(each -> each.name().equals(Copy.SOURCE) && !each.retired());
  }

  /** Without those that will send none of its records again. */
  private static Screen beyond(Backup backup, Screen screen) {
    var through = new HashMap<>(screen.through());
    for (var source : backup.cursors().sources()) {
      through.computeIfPresent(source.name(), (_, end) -> end > source.offset() ? end : null);
    }
    for (var writer : backup.cursors().writers()) {
      through.computeIfPresent(
          Screen.ofWriter(writer.name()), (_, end) -> end > writer.seq() ? end : null);
    }
    return new Screen(through, screen.keys(), screen.dated());
  }
}
