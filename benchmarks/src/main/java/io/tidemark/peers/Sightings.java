package io.tidemark.peers;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Contents;
import io.tidemark.rig.history.Event.Ready;
import io.tidemark.rig.history.Event.Switched;
import io.tidemark.rig.history.Event.Usage;
import io.tidemark.rig.history.Event.Visible;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.roles.ShortageMeter;
import java.io.IOException;
import java.util.List;

/** The trace of one of a peer's readers, through all its lives. Any thread may add to it. */
final class Sightings {
  private final Recorder trace;
  private Mark shown = Mark.START;

  Sightings(Recorder trace) {
    this.trace = trace;
  }

  /** Traces for this machine's readers, in order. They share the shortages of this process. */
  static List<Sightings> here(Setup setup) {
    List<Sightings> all =
        setup.here(setup.fleet()).stream()
            .map(place -> new Sightings(setup.trace(place.role(), place.name())))
            .toList();
    ShortageMeter.follow(
        ProcessHandle.current().pid(), sample -> all.forEach(each -> each.trace.add(sample)));
    return all;
  }

  /** Notes that reads now show this write. One that was shown before is passed over. */
  synchronized void reached(Mark mark) {
    if (mark.write() <= shown.write()) {
      return;
    }
    long now = Event.now();
    trace.add(new Visible(now, mark.position()));
    if (shown.write() == 0) {
      trace.add(new Ready(now));
    }
    if (shown.write() == 0 || mark.version() != shown.version()) {
      trace.add(new Switched(now, mark.version()));
    }
    shown = mark;
  }

  synchronized boolean ended() {
    return shown.last();
  }

  /** Closes the trace with the hash of the whole table, and how often one was loaded. */
  synchronized void end(long hash, long loads) throws IOException {
    trace.add(new Usage(Event.now(), 0, 0, 0, 0, 0, 0, 0, loads));
    trace.add(new Contents(Event.now(), 0, shown.version(), shown.position(), hash));
    trace.close();
  }
}
