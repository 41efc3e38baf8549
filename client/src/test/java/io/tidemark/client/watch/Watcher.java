package io.tidemark.client.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Keeps a map from a watch's events alone, and checks that each follows from those before. */
final class Watcher {
  final Map<String, Tags> rows = new HashMap<>();
  final List<String> resets = new ArrayList<>();
  final Watch watch;
  Consumer<WatchEvent.Synced> onSynced = _ -> {};
  volatile WatchEvent.Synced synced;
  int changes;
  int pauses;

  Watcher(WatchSource source, WatchOptions options) {
    watch = new Watch(source, options);
  }

  Watcher drain() {
    return take(Integer.MAX_VALUE);
  }

  Watcher take(int events) {
    WatchEvent event;
    for (int i = 0; i < events && (event = watch.poll()) != null; i++) {
      accept(event);
    }
    return this;
  }

  void accept(WatchEvent event) {
    switch (event) {
      case WatchEvent.Reset reset -> {
        rows.clear();
        resets.add(reset.reason());
        synced = null;
      }
      case WatchEvent.Changed row -> {
        assertThat(row.before()).as(row.keyText()).isEqualTo(rows.get(row.keyText()));
        assertThat(row.after()).isNotEqualTo(row.before());
        rows.compute(row.keyText(), (_, _) -> row.after());
        changes++;
        synced = null;
      }
      case WatchEvent.Synced state -> {
        onSynced.accept(state);
        synced = state;
      }
      case WatchEvent.Paused _ -> pauses++;
    }
  }
}
