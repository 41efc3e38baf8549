package io.tidemark.api.erasure;

import io.tidemark.core.BatchId;
import io.tidemark.core.Epoch;
import io.tidemark.core.Features;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.fleet.HeldState;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a list knows of when its keys were erased, by which a restore tells which erasures a backup
 * holds already.
 *
 * @param since the events are all those after this position. Release 0.2.0 noted none
 * @param events in order
 * @param watches in order
 * @param seeded in a standby's backup, stands for the erasures that came with its seed
 * @param offsets in a backup, where each source and named writer stood at the list's position or
 *     later. That position has the empty name. Release 0.2.0 noted none
 * @param epochs in a backup, those that led to the list's position. Earlier releases noted none
 * @param followedEpochs in a standby's backup, the same for the log that it follows
 * @param restored in a restored table's backup, the state that it was restored from, whose rows
 *     reflect the erasures at position 0. Releases before 0.5.1 noted none
 */
public record ErasureHistory(
    long since,
    List<ErasureEvent> events,
    List<ErasureWatch> watches,
    @Nullable ErasureEvent seeded,
    Map<String, Long> offsets,
    Withheld withheld,
    List<Epoch> epochs,
    List<Epoch> followedEpochs,
    @Nullable HeldState restored) {
  private static final Comparator<ErasureEvent> ORDER =
      Comparator.comparingLong(ErasureEvent::through);

  public ErasureHistory {
    events = List.copyOf(events);
    watches = List.copyOf(watches);
    offsets = Map.copyOf(offsets);
    epochs = List.copyOf(epochs);
    followedEpochs = List.copyOf(followedEpochs);
  }

  /** Of a table that was not restored. */
  public ErasureHistory(
      long since,
      List<ErasureEvent> events,
      List<ErasureWatch> watches,
      @Nullable ErasureEvent seeded,
      Map<String, Long> offsets,
      Withheld withheld,
      List<Epoch> epochs,
      List<Epoch> followedEpochs) {
    this(since, events, watches, seeded, offsets, withheld, epochs, followedEpochs, null);
  }

  /** Of a list that knows nothing up to a position. */
  public static ErasureHistory from(long since, Withheld withheld) {
    return new ErasureHistory(
        since, List.of(), List.of(), null, Map.of(), withheld, List.of(), List.of());
  }

  /** The write that holds a position; null if none is noted. */
  public @Nullable ErasureEvent at(long position) {
    var probe = new ErasureEvent(0, position, 0, new BatchId(0, 0), 0);
    int found = Collections.binarySearch(events, probe, ORDER);
    int place = found < 0 ? ~found : found;
    return place < events.size() && events.get(place).after() < position ? events.get(place) : null;
  }

  /** The watch on an erasure; null if there was none. */
  public @Nullable ErasureWatch watchOn(ErasureList.Entry erasure) {
    long position = erasure.position();
    // Position 1 also stands for an erasure that a restore has carried out, which no watch saw.
    if (position == 1
        && withheld.screens().stream().anyMatch(one -> one.keys().containsKey(erasure.hash()))) {
      return null;
    }
    var probe = new ErasureWatch(0, position, 0, new Screen(Map.of(), Map.of()));
    int found =
        Collections.binarySearch(watches, probe, Comparator.comparingLong(ErasureWatch::through));
    int place = found < 0 ? ~found : found;
    return place < watches.size() && watches.get(place).after() < position
        ? watches.get(place)
        : null;
  }

  /** The sources whose feeds had not passed its last erasure. */
  public Set<String> behind() {
    return watches.stream()
        .flatMap(watch -> watch.backlogs().entrySet().stream())
        .filter(each -> each.getValue().isOpen())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  public ErasureHistory withWatches(List<ErasureWatch> all) {
    return new ErasureHistory(
        since, events, all, seeded, offsets, withheld, epochs, followedEpochs, restored);
  }

  public ErasureHistory with(Withheld other) {
    return new ErasureHistory(
        since, events, watches, seeded, offsets, other, epochs, followedEpochs, restored);
  }

  public ErasureHistory plus(List<ErasureEvent> later) {
    List<ErasureEvent> all = Stream.concat(events.stream(), later.stream()).toList();
    return new ErasureHistory(
        since, all, watches, seeded, offsets, withheld, epochs, followedEpochs, restored);
  }

  void encode(Encoder out) {
    out.varint(since).list(events, ErasureEvent::encode).list(watches, ErasureWatch::encode);
    Screen.encode(offsets, out.optional(seeded, ErasureEvent::encode));
    withheld.encode(out);
    new FieldWriter(out)
        .messages(1, epochs, Epoch::write)
        .messages(2, followedEpochs, Epoch::write)
        .message(3, restored, HeldState::write);
  }

  /** Numbered fields follow what release 0.3.0 stored, up to the decoder's end. */
  static ErasureHistory decode(Decoder in) {
    long since = in.varint();
    List<ErasureEvent> events = in.list(ErasureEvent::decode);
    List<ErasureWatch> watches = in.list(ErasureWatch::decode);
    ErasureEvent seeded = in.optional(ErasureEvent::decode);
    Map<String, Long> offsets = Screen.offsets(in);
    Withheld withheld = Withheld.decode(in);
    FieldReader fields = Features.checked(in.fields());
    return new ErasureHistory(
        since,
        events,
        watches,
        seeded,
        offsets,
        withheld,
        fields.messages(1, Epoch::read),
        fields.messages(2, Epoch::read),
        fields.optionalMessage(3, HeldState::read));
  }
}
