package io.tidemark.client.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The readings of a feed's ends that its saves have yet to reach, oldest first. */
final class Samples {
  static final int CAP = 256;

  /** Where the sources ended, at some time after the token was taken. */
  record Sample(String token, Map<String, Long> ends) {
    boolean isCoveredBy(Map<String, Long> offsets) {
      return ends.entrySet().stream()
          .allMatch(end -> offsets.getOrDefault(end.getKey(), -1L) >= end.getValue());
    }
  }

  private record Numbered(long number, Sample sample) {}

  private final List<Numbered> waiting = new ArrayList<>();
  private long added;

  /** When it is full, the sample whose neighbours are closest goes, so the rest stay spread. */
  void add(Sample sample) {
    waiting.add(new Numbered(added++, sample));
    if (waiting.size() > CAP) {
      int densest = 1;
      for (int i = 2; i < waiting.size() - 1; i++) {
        densest = gapWithout(i) < gapWithout(densest) ? i : densest;
      }
      waiting.remove(densest);
    }
  }

  private long gapWithout(int index) {
    return waiting.get(index + 1).number - waiting.get(index - 1).number;
  }

  /** Takes out the newest that the offsets cover, and all before it. Null if they cover none. */
  @Nullable Sample takeCovered(Map<String, Long> offsets) {
    for (int i = waiting.size() - 1; i >= 0; i--) {
      Sample sample = waiting.get(i).sample;
      if (sample.isCoveredBy(offsets)) {
        waiting.subList(0, i + 1).clear();
        return sample;
      }
    }
    return null;
  }

  int size() {
    return waiting.size();
  }

  void clear() {
    waiting.clear();
  }
}
