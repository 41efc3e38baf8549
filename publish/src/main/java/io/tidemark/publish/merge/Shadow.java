package io.tidemark.publish.merge;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.merge.LaterBuilds.Value;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, tag by tag, what later versions make of one row that is replayed without void changes.
 *
 * <p>A void change is <em>pending</em> at a version if it follows the tag's last valid overwrite,
 * and was not yet void there or may have been brought back. A version that <em>speaks</em> for a
 * tag gives it the stored value. If a change was pending, that value may owe something to it, so
 * the tag is <em>in doubt</em> until a valid overwrite, or a revert that overrides builds.
 */
final class Shadow {
  /**
   * What a void change is to the steps that follow it.
   *
   * @param voidFrom the first version in which it is void
   * @param hides the steps whose jobs' values it may have overwritten
   * @param overridden the steps that reverted it with {@code --over-builds}
   * @param suspected the steps that may have brought it back, before it was reverted again
   * @param own whether the revert in hand takes it back
   */
  record Voided(long voidFrom, BitSet hides, BitSet overridden, BitSet suspected, boolean own) {}

  /** The edits of one row by a build of changed rows. {@code whole} if it deleted the row. */
  record Edited(Set<ByteBuffer> names, List<ByteBuffer> prefixes, boolean whole) {
    private boolean has(ByteBuffer name) {
      return whole || names.contains(name) || BuildEdits.isUnder(prefixes, name);
    }
  }

  /**
   * A step, with the rows before and after it.
   *
   * @param time that of its position
   * @param edits by key; null unless it is a build of changed rows that still has them
   */
  record Version(
      int index,
      Step step,
      long time,
      Rows before,
      Rows after,
      @Nullable Map<EncodedRow, Edited> edits) {
    private boolean isOfUnknownOrigin() {
      return step.reverted() == null
          && (step.basis() == null || (step.basis().isChangedOnly() && edits == null));
    }
  }

  private static final class Tag {
    private final BitSet hiddenIn = new BitSet(0);
    private final BitSet overriddenIn = new BitSet(0);
    private final BitSet suspectedIn = new BitSet(0);
    private @Nullable Logged overwrite;

    /** A change is pending at the versions below this. */
    private long pendingBelow;

    private boolean everVoid;
    private boolean own;
    private boolean doubted;
    private boolean misfit;

    Tag copy() {
      var copy = new Tag();
      copy.hiddenIn.or(hiddenIn);
      copy.overriddenIn.or(overriddenIn);
      copy.suspectedIn.or(suspectedIn);
      copy.overwrite = overwrite;
      copy.pendingBelow = pendingBelow;
      copy.everVoid = everVoid;
      copy.own = own;
      copy.doubted = doubted;
      return copy;
    }

    void take(Voided change) {
      pendingBelow = Math.max(pendingBelow, change.voidFrom);
      hiddenIn.or(change.hides);
      overriddenIn.or(change.overridden);
      suspectedIn.or(change.suspected);
      everVoid = true;
      own |= change.own;
    }

    void overwrite(Logged valid) {
      overwrite = valid;
      pendingBelow = 0;
      hiddenIn.clear();
      suspectedIn.clear();
      doubted = false;
      misfit = false;
    }

    /** Says whether the version speaks for it, and if so notes whether that leaves a doubt. */
    boolean hear(Version version, boolean changed, boolean edited) {
      // A revert leaves a tag that is in doubt as it is, so a later job may read that value.
      boolean pending =
          version.step.version() < pendingBelow
              || suspectedIn.get(version.index)
              || (doubted && version.step.reverted() == null);
      boolean speaks;
      if (version.isOfUnknownOrigin()) {
        pending = everVoid;
        speaks = pending || changed;
      } else if (version.step.reverted() != null) {
        speaks = doubted && overriddenIn.get(version.index);
      } else if (overwrite != null && version.step.lacks(overwrite)) {
        speaks = false;
      } else {
        speaks = version.edits != null ? edited : changed || hiddenIn.get(version.index);
      }
      doubted = speaks ? pending : doubted;
      return speaks;
    }
  }

  private final EncodedRow key;
  private final boolean overBuilds;
  private final Map<ByteBuffer, Tag> named = new HashMap<>();

  /** Stands for every name that has yet to come up, and for whether a row with no tags exists. */
  private Tag rest = new Tag();

  /** With {@code overBuilds}, a version that leaves a doubt gives no value. */
  Shadow(EncodedRow key, boolean overBuilds) {
    this.key = key;
    this.overBuilds = overBuilds;
  }

  private Tag tag(ByteBuffer name) {
    return named.computeIfAbsent(name, _ -> rest.copy());
  }

  private void forEachTouched(Change change, Consumer<Tag> action) {
    if (change.op().effect().replaces()) {
      named.values().forEach(action);
      action.accept(rest);
      return;
    }
    for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
      action.accept(tag(ByteBuffer.wrap(tag.name())));
    }
  }

  void takeVoid(Change change, Voided voided) {
    forEachTouched(change, tag -> tag.take(voided));
  }

  void takeValid(Logged logged) {
    Change change = logged.change();
    if (change.op() == Change.Op.ERASE) {
      named.clear();
      rest = new Tag();
    }
    if (change.op() != Change.Op.INCREMENT) {
      forEachTouched(change, tag -> tag.overwrite(logged));
    }
  }

  /** A valid increment did not fit. Later changes may have been taken already. */
  void noteMisfit(Logged increment) {
    forEachTouched(
        increment.change(),
        tag ->
            tag.misfit |= tag.overwrite == null || tag.overwrite.position() < increment.position());
  }

  /** Gives the replayed row the version's value of each tag for which that speaks. */
  void follow(Version version, Rows replayed) {
    EncodedRow old = version.before.at(key, version.time);
    EncodedRow next = version.after.at(key, version.time);
    EncodedRow own = replayed.at(key, version.time);
    Map<ByteBuffer, Value> olds = LaterBuilds.tags(old);
    Map<ByteBuffer, Value> nexts = LaterBuilds.tags(next);
    Map<ByteBuffer, Value> tags = LaterBuilds.tags(own);
    Edited edit = version.edits == null ? null : version.edits.get(key);
    Set<ByteBuffer> edited = edit == null ? Set.of() : edit.names;
    Stream.of(olds.keySet(), nexts.keySet(), tags.keySet(), edited)
        .flatMap(Set::stream)
        .forEach(this::tag);

    boolean deleted = old != null && next == null;
    boolean deletes = edit != null && edit.whole;
    boolean any = false;
    for (var each : named.entrySet()) {
      ByteBuffer name = each.getKey();
      Tag tag = each.getValue();
      boolean changed = deleted || !Objects.equals(olds.get(name), nexts.get(name));
      if (tag.hear(version, changed, edit != null && edit.has(name)) && takesValue(tag)) {
        tags.compute(name, (_, _) -> nexts.get(name));
        tag.misfit = false;
        any = true;
      }
    }
    // A row can come or go with no tags.
    boolean bare = next != null && nexts.isEmpty();
    boolean comes = old == null && bare;
    boolean whole =
        rest.hear(
                version, deleted || comes, deletes || (edit != null && (comes || edited.isEmpty())))
            && takesValue(rest);
    if (any || whole) {
      boolean exists = !tags.isEmpty() || (next != null && (own != null || (whole && bare)));
      replayed.set(key, exists ? LaterBuilds.row(key, tags) : null);
    }
  }

  private boolean takesValue(Tag tag) {
    return !(overBuilds && tag.doubted);
  }

  /** The actual row, with the replayed value of each tag that the revert's own changes touched. */
  @Nullable EncodedRow mended(@Nullable EncodedRow actual, @Nullable EncodedRow replayed) {
    Map<ByteBuffer, Value> tags = LaterBuilds.tags(actual);
    Map<ByteBuffer, Value> right = LaterBuilds.tags(replayed);
    for (ByteBuffer name :
        Stream.concat(tags.keySet().stream(), right.keySet().stream()).toList()) {
      if (tag(name).own && !tag(name).misfit) {
        tags.compute(name, (_, _) -> right.get(name));
      }
    }
    return tags.isEmpty() && replayed == null ? null : LaterBuilds.row(key, tags);
  }

  /** Whether a tag is left as it is, because an increment does not fit what it would hold. */
  boolean hasMisfit() {
    return named.values().stream().anyMatch(tag -> tag.own && tag.misfit);
  }

  /** The tags of the revert's own changes that are in doubt. Null if nothing of the row is. */
  @Nullable List<byte[]> doubted() {
    List<byte[]> names =
        named.entrySet().stream()
            .filter(each -> each.getValue().own && each.getValue().doubted)
            .map(each -> Counters.bytes(each.getKey()))
            .toList();
    return names.isEmpty() && !(rest.own && rest.doubted) ? null : names;
  }
}
