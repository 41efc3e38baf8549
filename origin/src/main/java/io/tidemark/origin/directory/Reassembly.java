package io.tidemark.origin.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The pieces of entries that are not yet whole, at most one entry for each table. An entry takes
 * effect at its last piece. One that its leader never finished has none.
 */
public final class Reassembly {
  private final Map<Long, List<EntryPiece>> unfinished = new TreeMap<>();
  private long term;

  /** Takes the next committed piece. Gives all of its entry's if it is the last, and else none. */
  public List<EntryPiece> add(long entryTerm, EntryPiece piece) {
    if (entryTerm != term) {
      term = entryTerm;
      unfinished.clear();
    }
    List<EntryPiece> pieces = unfinished.remove(piece.table());
    if (piece.offset() == 0) {
      pieces = new ArrayList<>();
    } else if (pieces == null || pieces.getLast().end() != piece.offset()) {
      return List.of();
    }
    pieces.add(piece);
    if (piece.end() == piece.length()) {
      return pieces;
    }
    unfinished.put(piece.table(), pieces);
    return List.of();
  }

  /** Forgets what a table that is gone had under way. */
  public void forget(long table) {
    unfinished.remove(table);
  }

  public boolean isEmpty() {
    return unfinished.isEmpty();
  }

  /** The entry that these pieces make. */
  public static byte[] join(List<EntryPiece> pieces) {
    if (pieces.size() == 1) {
      return pieces.getFirst().bytes();
    }
    byte[] entry = new byte[pieces.getFirst().length()];
    pieces.forEach(
        each -> System.arraycopy(each.bytes(), 0, entry, each.offset(), each.bytes().length));
    return entry;
  }

  /** What a snapshot must keep. Adding them to a new one, in this {@link #term}, restores this. */
  public List<EntryPiece> held() {
    return unfinished.values().stream().flatMap(List::stream).toList();
  }

  public long term() {
    return term;
  }
}
