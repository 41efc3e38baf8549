package io.tidemark.publish.work;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Shares the room above the origins' reserve among the builds of all tables, so that no two are
 * promised the same bytes. Safe on any thread.
 */
public final class RoomClaims {
  /** By then the origins' reports of their room include a build that has ended. */
  private static final long REPORTED_NANOS = Duration.ofSeconds(3).toNanos();

  private final LongSupplier nanos;
  private final ScratchRoom scratch;
  private final List<Claim> claims = new ArrayList<>();

  /** What would be spare if none of the claims had been written. */
  private long roomBytes;

  private LongSupplier elsewhereBytes = () -> 0;

  /** With no limit for readers, as where there are none. */
  public RoomClaims(LongSupplier nanos) {
    this(nanos, new ScratchRoom(() -> Long.MAX_VALUE, 0, nanos));
  }

  public RoomClaims(LongSupplier nanos, ScratchRoom scratch) {
    this.nanos = nanos;
    this.scratch = scratch;
  }

  /** The room for readers, which use only this origin's disk. */
  public ScratchRoom scratch() {
    return scratch;
  }

  /**
   * Sets what the other origins have claimed. Until such a claim ends, what it has written may
   * count twice.
   */
  public synchronized void shareWith(LongSupplier claimedElsewhere) {
    elsewhereBytes = claimedElsewhere;
  }

  /** What the other origins are to leave free. */
  public synchronized long ownBytes() {
    return claims.stream().filter(each -> !isReported(each)).mapToLong(each -> each.bytes).sum();
  }

  private boolean isReported(Claim claim) {
    return claim.ended && nanos.getAsLong() - claim.endedNanos > REPORTED_NANOS;
  }

  /** An empty claim. What is reported as spare may or may not include what the others wrote. */
  public synchronized Claim open(long spareBytes) {
    long before = claimedBytes();
    claims.removeIf(this::isReported);
    long claimed = claimedBytes();
    long most = spareBytes + Math.min(claimed, Long.MAX_VALUE - spareBytes);
    roomBytes = Math.clamp(roomBytes - (before - claimed), spareBytes, most);
    claims.add(new Claim());
    return claims.getLast();
  }

  private long claimedBytes() {
    return claims.stream().mapToLong(each -> each.bytes).sum();
  }

  /** One build's part. */
  public final class Claim {
    private long bytes;
    private boolean ended;
    private long endedNanos;

    /** False if other builds need that room. The claim is then given up, so that they go on. */
    public boolean resize(long wanted) {
      synchronized (RoomClaims.this) {
        long others = claimedBytes() - bytes + elsewhereBytes.getAsLong();
        boolean fits = others == 0 || wanted <= roomBytes - others;
        bytes = fits ? wanted : 0;
        return fits;
      }
    }

    public void end(boolean stored) {
      synchronized (RoomClaims.this) {
        ended = true;
        endedNanos = nanos.getAsLong();
        if (!stored) {
          claims.remove(this);
        }
      }
    }
  }
}
