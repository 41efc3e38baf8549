package io.tidemark.publish.erasure;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.ErasureWatch;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.LogLease;
import io.tidemark.publish.work.Job;
import java.lang.ref.SoftReference;

/** Keeps a record that was set aside before its key's erasure from bringing the row back. */
final class LateReplays {
  private record Read(Erasures state, ErasureList list) {}

  private final BuildSite site;

  /** Records are replayed by the thousand, one in each request. */
  private volatile SoftReference<Read> latest = new SoftReference<>(null);

  LateReplays(BuildSite site) {
    this.site = site;
  }

  /** Refuses a replay unless each erasure of its keys is known to be older. Blocks. */
  void check(Write replay) {
    if (!site.erasures().state().any()) {
      return;
    }
    ErasureList list = list();
    KeyHash.Hasher hasher = list.hasher();
    for (int i = 0; i < replay.changes().size(); i++) {
      Change change = replay.changes().get(i);
      ErasureList.Entry erased = list.find(hasher.of(change.key()));
      if (erased == null || change.op() == Change.Op.ERASE || change.op() == Change.Op.DELETE) {
        continue;
      }
      ErasureWatch watch = list.erasureHistory().watchOn(erased);
      long offset = replay.offsets().get(i);
      if (watch == null
          || watch.mayPrecede(erased.hash(), replay.source(), offset)
          || list.erasureHistory().withheld().covers(erased.hash(), replay.source(), offset)) {
        throw new NotAllowedException(
            "key_erased",
            "a key in this record was erased, and the record may be older than that. Dismiss it. If it is newer, send it to its feed again");
      }
    }
  }

  private ErasureList list() {
    Read read = latest.get();
    if (read == null || !read.state().equals(site.erasures().state())) {
      var job = new Job();
      try (var _ = new LogLease(site, job)) {
        Erasures state = site.erasures().state();
        read = new Read(state, new StoredErasures(site, job).at(state, state.last(), _ -> {}));
      }
      latest = new SoftReference<>(read);
    }
    return read.list();
  }
}
