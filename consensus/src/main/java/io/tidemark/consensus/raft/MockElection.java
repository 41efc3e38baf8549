package io.tidemark.consensus.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Three members in memory, with no disk or network, that elect a leader and commit entries. It is
 * run only so that a follower's first real election does not have to load and link this code.
 */
public final class MockElection {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final int TICKS = 400;

  private record Letter(String from, String to, byte[] frame) {}

  private final List<Raft> members = new ArrayList<>();
  private final Queue<Letter> post = new ArrayDeque<>();
  private int applied;

  private MockElection() {
    var random = new SplittableRandom(0);
    for (String name : NAMES) {
      var settings = new Settings(name, NAMES, Set.of(), Settings.SNAPSHOT_BYTES);
      members.add(new Raft(settings, Stored.EMPTY, 0, random, outputOf(name)));
    }
  }

  /** Returns how many entries the members applied between them. */
  public static int hold() {
    var election = new MockElection();
    for (int tick = 1; tick <= TICKS; tick++) {
      election.tick(tick * Time.TICK);
    }
    return election.applied;
  }

  private void tick(long clock) {
    for (Raft member : members) {
      member.tick(clock);
      member.propose(new byte[1]);
      settle(member, clock);
    }
    for (Letter letter; (letter = post.poll()) != null; ) {
      Raft member = members.get(NAMES.indexOf(letter.to));
      member.receive(clock, letter.from, Objects.requireNonNull(Envelope.decode(letter.frame)));
      settle(member, clock);
    }
  }

  private void settle(Raft member, long clock) {
    member.flush();
    for (DiskWrite write; (write = member.nextWrite()) != null; ) {
      member.onSynced(clock, write);
      member.flush();
    }
    while (member.nextCommitted() != null) {
      applied++;
    }
  }

  private Output outputOf(String from) {
    return new Output() {
      @Override
      public void send(String to, Envelope envelope) {
        post.add(new Letter(from, to, envelope.encode()));
      }

      @Override
      public void note(Event event) {}
    };
  }
}
