package io.tidemark.core.row;

import io.tidemark.core.codec.Encoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Compares packed rows whose ids are from different tables of names. Belongs to one thread. */
public final class RowComparer {
  private final Map<NameTable, Map<NameTable, RowRenamer>> renamers = new HashMap<>();
  private final Encoder renamed = new Encoder(0);

  /**
   * True only if the rows are the same. False says nothing: such rows must be spelled out. A row
   * that is like its model takes over the model's digest.
   *
   * @param model best one whose table finds names, and has most of them
   * @param dense whether the rows to come use most of this row's names, which are then looked up at
   *     once. That takes a third of the time for each
   */
  public boolean packAlike(HeldRow model, HeldRow row, boolean dense) {
    NameTable target = model.names;
    if (!model.sameKey(row)) {
      return false;
    } else if (target == null || row.names == null) {
      return target == null
          && row.names == null
          && Arrays.equals(row.tags, row.from, row.end, model.tags, model.from, model.end);
    }
    renamers
        .computeIfAbsent(target, _ -> new HashMap<>())
        .computeIfAbsent(row.names, names -> renamer(names, target, dense))
        .rename(
            row.tags,
            row.from,
            row.end,
            (name, offset, length) ->
                target.find(name, offset, length, NameTable.hash(name, offset, length)),
            renamed.length(0));
    boolean alike =
        Arrays.equals(renamed.array(), 0, renamed.length(), model.tags, model.from, model.end);
    if (alike) {
      row.digest = model.digest();
    }
    return alike;
  }

  private static RowRenamer renamer(NameTable names, NameTable target, boolean dense) {
    var known = new int[names.capacity()];
    if (dense) {
      NameLookup.translate(names, target, known);
    }
    return new RowRenamer(names, known);
  }
}
