package io.tidemark.rig.roles;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Built;
import io.tidemark.rig.history.Event.Logged;
import io.tidemark.rig.history.Event.Saved;
import io.tidemark.rig.history.Event.Stalled;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.model.Model;
import io.tidemark.rig.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The driver's account of what it has sent and published. Any thread may use it. */
public final class Ledger {
  private final Workload workload;
  private final Recorder recorder;
  private final AtomicLong operations = new AtomicLong();
  private final List<Saved> writes = new ArrayList<>();
  private final List<Built> builds = new ArrayList<>();
  private final List<Logged> logged = new ArrayList<>();
  private long highest;

  public Ledger(Workload workload, Recorder recorder) {
    this.workload = workload;
    this.recorder = recorder;
  }

  public Workload workload() {
    return workload;
  }

  /** Reserves operations for one write, and returns the number of the first. */
  public long take(int count) {
    return operations.getAndAdd(count);
  }

  public synchronized void saved(Saved write) {
    recorder.add(write);
    writes.add(write);
    highest = Math.max(highest, write.last());
  }

  /** The highest position that has been acknowledged. */
  public synchronized long highest() {
    return highest;
  }

  synchronized void logged(Logged change) {
    recorder.add(change);
    logged.add(change);
  }

  /** How far the log has been read. */
  synchronized long read() {
    return logged.size();
  }

  /** The newest version; 0 before the first. */
  public synchronized long version() {
    return builds.isEmpty() ? 0 : builds.getLast().version();
  }

  /** Records that something which had to happen did not. */
  public Stall stall(String what) {
    recorder.add(new Stalled(Event.now(), what));
    return new Stall(what);
  }

  synchronized long cutOf(long version) {
    return builds.stream()
        .filter(build -> build.version() == version)
        .findFirst()
        .orElseThrow()
        .cut();
  }

  synchronized void built(Built build) {
    recorder.add(build);
    builds.add(build);
  }

  /** A model of all that is acknowledged so far. Writers are held up only for the copy. */
  Model model() {
    List<Saved> saved;
    List<Built> built;
    List<Logged> read;
    synchronized (this) {
      saved = List.copyOf(writes);
      built = List.copyOf(builds);
      read = List.copyOf(logged);
    }
    return new Model(workload, saved, built, read);
  }
}
