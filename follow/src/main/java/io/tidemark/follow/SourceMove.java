package io.tidemark.follow;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where one write of the followed log shows its source to stand. A replay has the offset of the
 * record that was set aside, which says nothing of that.
 *
 * @param position the write's end
 * @param offset a lower bound, unless the source had gone back
 */
record SourceMove(String source, long position, long offset, boolean rewound) {
  /**
   * One for each write that has a source.
   *
   * @param later the sources as of the piece's end or a later position
   * @param mayGoBack whether such a source has a rewind that may lie after the piece
   */
  static List<SourceMove> in(
      List<LoggedChange> piece, List<Upstream.Source> later, Predicate<Upstream.Source> mayGoBack) {
    var byName = new HashMap<String, Upstream.Source>();
    later.forEach(source -> byName.put(source.name(), source));
    var moves = new ArrayList<SourceMove>();
    int start = 0;
    for (int i = 0; i < piece.size(); i++) {
      LoggedChange last = piece.get(i);
      if (last.endsWrite() || i == piece.size() - 1) {
        if (!last.source().isEmpty()) {
          moves.add(of(piece.get(start), last, byName.get(last.source()), mayGoBack));
        }
        start = i + 1;
      }
    }
    return moves;
  }

  private static SourceMove of(
      LoggedChange first,
      LoggedChange last,
      Upstream.@Nullable Source later,
      Predicate<Upstream.Source> mayGoBack) {
    // The log marks every repeated write of a source that stands before its highest change.
    boolean rewound =
        first.rewound()
            && (later == null
                || later.past().reused().stream().anyMatch(span -> span.contains(first.offset())));
    Long stated = last.sourceOffset();
    long offset = last.offset();
    if (stated != null && (rewound || stated < offset)) {
      offset = stated;
    } else if (later != null && later.offset() < offset && !mayGoBack.test(later)) {
      offset = -1;
    }
    return new SourceMove(
        last.source(), last.position(), offset, rewound && offset >= last.offset());
  }
}
