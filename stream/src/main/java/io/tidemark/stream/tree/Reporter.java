package io.tidemark.stream.tree;

import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.io.Clock;
import io.tidemark.stream.Heartbeat;
import io.tidemark.stream.Report;
import io.tidemark.stream.Shortener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends a node's own report to its primary, and with it the newest from each node below. */
final class Reporter {
  private static final long EVERY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_WAITING = 50_000;
  private static final int MAX_PER_MESSAGE = 500;
  private static final long MAX_QUEUED_BYTES = 2 << 20;

  private record Key(Role role, String name, long incarnation) {}

  private record Waiting(Report report, long sinceNanos) {}

  private final Clock clock;
  private final Node self;
  private final long place;
  private final long incarnation;
  private final Map<Key, Waiting> waiting = new LinkedHashMap<>();
  private final Shortener shortener;
  private long sequence;
  private @Nullable Report last;
  private long dueNanos;

  Reporter(Clock clock, Node self, long place) {
    this.place = place;
    this.clock = clock;
    this.self = self;
    shortener = new Shortener(clock);
    // Copies of one machine may well start in the same millisecond.
    this.incarnation = clock.wallMillis() * 1_000_000 + clock.nanos() % 1_000_000;
  }

  /** Keeps reports from below until the next {@link #send}. */
  void pass(List<Report> reports) {
    long now = clock.nanos();
    for (Report report : reports) {
      var key = new Key(report.node().role(), report.node().name(), report.incarnation());
      Waiting earlier = waiting.get(key);
      if (earlier == null ? waiting.size() < MAX_WAITING : report.supersedes(earlier.report())) {
        waiting.put(key, new Waiting(report, now));
      }
    }
  }

  /** Adds the node's own report, if it is due or says something new. */
  void report(NodeInfo nodeInfo, Health health, String upstream, int children, boolean leaving) {
    var report =
        new Report(
            self, place, incarnation, sequence, nodeInfo, health, upstream, children, leaving);
    long now = clock.nanos();
    if (last == null || now >= dueNanos || isNews(report, last)) {
      sequence++;
      last = report;
      dueNanos = now + EVERY_NANOS - EVERY_NANOS / 10;
      pass(List.of(report.dated(Math.max(0, clock.wallMillis()))));
    }
  }

  void send(Parent primary) {
    if (primary.lacksBases) {
      primary.lacksBases = false;
      shortener.startAfresh();
    }
    boolean shortens = self.role() == Role.RELAY && primary.takesHeartbeats();
    long now = clock.nanos();
    Iterator<Waiting> rest = waiting.values().iterator();
    while (rest.hasNext() && primary.queuedBytes() < MAX_QUEUED_BYTES) {
      var reports = new ArrayList<Report>();
      var beats = new ArrayList<Heartbeat>();
      while (rest.hasNext() && reports.size() + beats.size() < MAX_PER_MESSAGE) {
        Waiting next = rest.next();
        rest.remove();
        Report report = next.report().aged((now - next.sinceNanos()) / 1_000_000);
        Heartbeat beat = shortens ? shortener.shorten(report) : null;
        if (beat == null) {
          reports.add(report);
        } else {
          beats.add(beat);
        }
      }
      if (!reports.isEmpty()) {
        primary.send(new Up.Reports(reports));
      }
      if (!beats.isEmpty()) {
        primary.send(new Up.Heartbeats(beats));
      }
    }
  }

  /** Sends the node's newest report of its own to one more parent. */
  void repeat(Parent parent) {
    if (last != null) {
      parent.send(new Up.Reports(List.of(last)));
    }
  }

  private static boolean isNews(Report now, Report before) {
    Health is = now.health();
    Health was = before.health();
    return now.leaving() != before.leaving()
        || !now.upstream().equals(before.upstream())
        || is.state() != was.state()
        || is.version() != was.version()
        || is.downloaded() != was.downloaded()
        || is.rejected() != was.rejected()
        || is.drainRequest() != was.drainRequest();
  }
}
