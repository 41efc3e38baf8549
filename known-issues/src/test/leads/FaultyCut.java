package io.tidemark.core;

import io.tidemark.core.codec.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Spoils one group of each excerpt that a relay cuts, in the way that a file names. The proof stays true. */
final class FaultyCut {
  private record Timed(long time, byte group, byte[] bytes) {}

  private static final Map<Groups, List<Timed>> EARLIER = new ConcurrentHashMap<>();

  private static String fault() {
    try {
      return Files.readString(Path.of(System.getProperty("fault")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A sound excerpt of the wrong groups. */
  static Selection selection(Selection wanted) {
    long bits = wanted.groups().bits();
    String fault = fault();
    long sent =
        switch (fault) {
          case "narrow" -> bits & bits - 1;
          case "foreign" -> ~bits;
          default -> bits;
        };
    if (sent == bits || sent == 0) {
      return wanted;
    }
    System.err.println("SPOILT " + fault);
    return new Selection(new Groups(sent), wanted.outline());
  }

  static void changes(ChangeList list, long latest, Groups wanted, Encoder out) {
    var kept = new ArrayList<Timed>();
    for (int i = 0; i < list.size(); i++) {
      if (ChangeList.isIn(list.groups[i], wanted)) {
        var one = new Encoder();
        list.copy(i, one);
        kept.add(new Timed(list.times[i], list.groups[i], one.toBytes()));
      }
    }
    byte group = (byte) Long.numberOfTrailingZeros(wanted.bits());
    List<Timed> own = kept.stream().filter(change -> change.group == group).toList();
    List<Timed> sent = new ArrayList<>(kept);
    String fault = fault();
    if (own.size() > 1) {
      List<Timed> earlier = EARLIER.put(wanted, own);
      int first = sent.indexOf(own.getFirst());
      int last = sent.indexOf(own.getLast());
      switch (fault) {
        case "drop-one" -> sent.remove(last);
        case "drop-group" -> sent.removeAll(own);
        case "swap" -> Collections.swap(sent, first, last);
        case "repeat" -> sent.set(first, own.getLast());
        case "replay" -> {
          if (earlier != null) {
            sent.removeAll(own);
            earlier.forEach(old -> sent.add(new Timed(Math.min(old.time, latest), group, old.bytes)));
          }
        }
        default -> {}
      }
    }
    if (!sent.equals(kept)) {
      System.err.println("SPOILT " + fault);
    }
    out.varint(sent.size());
    for (int from = 0, to = 0; from < sent.size(); from = to) {
      while (to < sent.size() && sent.get(to).time == sent.get(from).time) {
        to++;
      }
      out.varint(sent.size() - to).varint(latest - sent.get(from).time);
    }
    sent.forEach(change -> out.raw(change.bytes));
  }
}
