package io.tidemark.api.publish;

import org.jspecify.annotations.Nullable;

/**
 * What a publish made, or in a dry run would make. Rows are counted after rolling forward.
 *
 * @param version null in a dry run
 * @param position the position that it was rolled forward to
 * @param seam "confirmed", "could_not_tell" or "forced"
 * @param base the version that it is compared with; 0 if there is none
 * @param snapshotBytes as it travels
 * @param deltaBytes likewise; 0 if there is no delta, as it would be too large
 * @param memoryBytes what a subscriber needs to serve it
 * @param refreshMemoryBytes what a subscriber needs while it stages it beside the base
 * @param uploadedBytes what the last attempt sent, which leaves out rows that the origin had
 * @param notice what will stop a later build of this job, or what this one does not bring; or null
 * @param tags with samples in a dry run; null from origins of release 0.4.1
 */
public record PublishResult(
    @Nullable Long version,
    long position,
    String seam,
    long rows,
    long rowBytes,
    long base,
    long added,
    long removed,
    long changed,
    long snapshotBytes,
    long deltaBytes,
    long memoryBytes,
    long refreshMemoryBytes,
    long uploadedBytes,
    @Nullable String notice,
    @Nullable TagReport tags) {
  /** For the log, which never has a row's contents. */
  @Override
  public String toString() {
    return "version %s at position %d, %d rows; against %d: %d added, %d removed, %d changed; seam %s"
        .formatted(version, position, rows, base, added, removed, changed, seam);
  }
}
