package io.tidemark.consensus.raft;

import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A network worse than any real one: it loses, holds back, reorders and repeats messages. */
final class Wires {
  interface Rule {
    boolean matches(Site from, Site to, Message message);
  }

  /** Stops the messages that match, and loses them or keeps them for later. */
  final class Cut {
    private final Rule rule;
    private final boolean keeps;
    private final List<Runnable> kept = new ArrayList<>();

    private Cut(Rule rule, boolean keeps) {
      this.rule = rule;
      this.keeps = keeps;
    }

    int kept() {
      return kept.size();
    }

    void lift() {
      cuts.remove(this);
      kept.forEach(Runnable::run);
      kept.clear();
    }
  }

  long delayMicros = 1000;
  double loss;
  double repeats;
  double strays;

  private final Simulation sim;
  private final RandomGenerator random;
  private final List<Cut> cuts = new ArrayList<>();
  private final long[] lastArrivals = new long[2 * Members.MAX * Members.MAX];

  Wires(Simulation sim) {
    this.sim = sim;
    this.random = sim.random();
  }

  Cut drop(Rule rule) {
    return add(new Cut(rule, false));
  }

  Cut hold(Rule rule) {
    return add(new Cut(rule, true));
  }

  private Cut add(Cut cut) {
    cuts.add(cut);
    return cut;
  }

  void heal() {
    List.copyOf(cuts).forEach(Cut::lift);
    loss = 0;
    repeats = 0;
    strays = 0;
  }

  void send(Site from, Site to, Envelope sent) {
    Message message = sent.message();
    for (Cut cut : cuts) {
      if (cut.rule.matches(from, to, message)) {
        if (cut.keeps) {
          cut.kept.add(() -> send(from, to, sent));
        }
        return;
      }
    }
    Envelope envelope = Envelope.decode(sent.encode());
    Runnable arrive = () -> to.receive(from, envelope);
    if (happens(repeats)) {
      stray(arrive);
    }
    if (happens(strays)) {
      stray(arrive);
    } else if (!happens(loss)) {
      int link =
          2 * (Members.MAX * from.rank + to.rank) + (message instanceof Message.InLine ? 1 : 0);
      long delay = 500 * (delayMicros + random.nextLong(delayMicros));
      lastArrivals[link] = Math.max(lastArrivals[link], sim.nanos() + delay);
      sim.schedule(Duration.ofNanos(lastArrivals[link] - sim.nanos()), arrive);
    }
  }

  private boolean happens(double odds) {
    return odds > 0 && random.nextDouble() < odds;
  }

  /** Up to two seconds late, and perhaps to a later process. */
  private void stray(Runnable arrive) {
    sim.schedule(Duration.ofNanos(random.nextLong(1_000_000L << random.nextInt(12))), arrive);
  }
}
