package io.tidemark.api.erasure;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The records that must change nothing when sources send them again after a restore, as they are
 * older than their key's erasure.
 *
 * @param screens together they name the keys that were erased after the backup, and those whose
 *     erasure a feed had not passed
 */
public record Withheld(List<Screen> screens) {
  public static final Withheld NONE = new Withheld(List.of());

  public Withheld {
    screens = screens.stream().filter(one -> !one.isIdle()).toList();
  }

  /** Whether a source may have any such record at this offset or later. */
  public boolean reaches(String source, long offset) {
    return screens.stream().anyMatch(screen -> screen.reaches(source, offset));
  }

  public boolean covers(KeyHash key, String source, long offset) {
    return screens.stream().anyMatch(screen -> screen.covers(key, source, offset));
  }

  /** Whether a record that it covers is known to be older than the erasure. */
  public boolean isSure(KeyHash key, String source, long offset) {
    return screens.stream().anyMatch(screen -> screen.proves(key, source, offset));
  }

  /** For a source that is known to have sent again all that it will. */
  public Withheld withoutOpen() {
    return new Withheld(screens.stream().filter(screen -> !screen.isOpen()).toList());
  }

  /** Ends the open backlogs of these sources at these offsets. */
  public Withheld withBacklogsEnded(Map<String, Long> ends) {
    return new Withheld(screens.stream().map(screen -> screen.withBacklogEnded(ends)).toList());
  }

  /** With the backlogs as another list of the same log has them. */
  public Withheld withBacklogsOf(Withheld other) {
    return new Withheld(
        Stream.concat(
                screens.stream().filter(screen -> !screen.isOfBacklog()),
                other.screens.stream().filter(Screen::isOfBacklog))
            .toList());
  }

  /** Only the screens that name some sources. */
  public Withheld only(Predicate<String> sources) {
    return new Withheld(
        screens.stream()
            .filter(screen -> screen.through().keySet().stream().anyMatch(sources))
            .toList());
  }

  /** For a log in which named writers may count otherwise, as a standby's start at 1. */
  public Withheld withoutNumbers() {
    return new Withheld(screens.stream().flatMap(Screen::withoutNumbers).toList());
  }

  public Withheld plus(Withheld other) {
    return new Withheld(Stream.concat(screens.stream(), other.screens.stream()).toList());
  }

  void encode(Encoder out) {
    out.list(screens, Screen::encode);
  }

  static Withheld decode(Decoder in) {
    return new Withheld(in.list(Screen::decode));
  }
}
