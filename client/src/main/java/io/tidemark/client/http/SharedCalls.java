package io.tidemark.client.http;

import io.tidemark.client.UnavailableException;
import io.tidemark.net.http.HttpCaller;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets the questions that a node's tables ask at the same time share connections, as a handshake
 * costs an origin far more than an answer. All are closed once no question is open. Safe on any
 * thread.
 */
final class SharedCalls {
  /** Each waits a round trip for every one before it. */
  private static final int MOST_IN_LINE = 16;

  private @Nullable Spell spell;

  /** From a first question until none is open. A connection keeps the grants that it began with. */
  private static final class Spell {
    final HttpCaller caller;
    final long edition;
    final Map<Topic, Line> lines = new HashMap<>();
    int open;

    Spell(@Nullable Credentials credentials, long edition) {
      caller = new HttpCaller(credentials, Grant.PARENTS);
      this.edition = edition;
    }
  }

  private record Topic(Set<String> urls, String route) {}

  /** Questions that go one after another, so that each finds the last one's connection. */
  private static final class Line {
    final ReentrantLock turn = new ReentrantLock(true);
    volatile @Nullable UnavailableException unreached;
    int length;

    /** Those that waited while no node could be reached do not each find that out again. */
    byte[] ask(Origins nodes, Function<Origins, byte[]> question) {
      UnavailableException before = unreached;
      turn.lock();
      try {
        UnavailableException since = unreached;
        if (since != null && !since.equals(before)) {
          throw since;
        }
        return question.apply(nodes);
      } catch (UnavailableException e) {
        unreached = e.getCause() instanceof IOException ? e : unreached;
        throw e;
      } finally {
        turn.unlock();
      }
    }
  }

  /** Blocks. The question waits only for those of the same route and the same nodes. */
  byte[] ask(
      List<String> order,
      @Nullable Credentials credentials,
      String route,
      Function<Origins, byte[]> question) {
    Spell joined = join(credentials);
    try {
      Line line = enter(joined, new Topic(Set.copyOf(order), route));
      try {
        var nodes =
            new Origins(credentials, Origins.parse(order, credentials != null), joined.caller);
        return line.ask(nodes, question);
      } finally {
        exit(line);
      }
    } finally {
      if (leave(joined)) {
        joined.caller.close();
      }
    }
  }

  private synchronized Spell join(@Nullable Credentials credentials) {
    long edition = credentials == null ? 0 : credentials.edition();
    if (spell == null || spell.open == 0 || spell.edition != edition) {
      spell = new Spell(credentials, edition);
    }
    spell.open++;
    return spell;
  }

  private synchronized Line enter(Spell joined, Topic topic) {
    Line line =
        joined.lines.compute(
            topic, (_, last) -> last == null || last.length >= MOST_IN_LINE ? new Line() : last);
    line.length++;
    return line;
  }

  private synchronized void exit(Line line) {
    line.length--;
  }

  /** Whether it was the last. */
  private synchronized boolean leave(Spell joined) {
    return --joined.open == 0;
  }
}
