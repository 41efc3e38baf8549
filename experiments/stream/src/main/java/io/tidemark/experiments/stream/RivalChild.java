package io.tidemark.experiments.stream;

import io.tidemark.core.Batch;
import io.tidemark.core.Node;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.fleet.Rendezvous;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Loop;
import io.tidemark.core.io.Plane;
import io.tidemark.experiments.stream.RivalRelay.Duty;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The child's side of the rival ways to fail over. It has three parents for life, and one rule: if
 * a frame shows something past what it has, it asks that sender for everything since. {@code ASKS}
 * adds the product's timer, so that all three ways can be measured on the same small code.
 */
final class RivalChild {
  private static final Duration SLACK = Duration.ofMillis(8);

  private final Env env;
  private final Plan plan;
  private final LongConsumer onHead;
  private final Link[] parents = new Link[3];
  private final long[] pulledAfter = {-1, -1, -1};
  private long head;
  private Loop.@Nullable Timer timer;

  RivalChild(Env env, Node self, List<Node> relays, Plan plan, LongConsumer onHead) {
    this.env = env;
    this.plan = plan;
    this.onHead = onHead;
    List<Node> nearest =
        Rendezvous.rank(self.name(), relays).stream()
            .sorted(Comparator.comparing(relay -> !relay.zone().equals(self.zone())))
            .limit(3)
            .toList();
    int firstTurn = Math.floorMod(self.name().hashCode(), 3);
    env.loop()
        .execute(() -> {
          for (int i = 0; i < nearest.size(); i++) {
            Duty standby = plan.failover == Plan.Failover.HEADS ? Duty.HEADS : Duty.NOTHING;
            join(
                i,
                nearest.get(i),
                plan.failover == Plan.Failover.TURNS
                    ? Duty.values()[(firstTurn + i) % 3]
                    : i == 0 ? Duty.EVERY_TURN : standby);
          }
        });
  }

  private void join(int index, Node relay, Duty duty) {
    var receiver =
        new Link.Receiver() {
          @Override
          public void onFrame(byte[] frame) {
            take(new Decoder(frame), index);
          }

          @Override
          public void onClose(String reason) {
            env.loop().schedule(Duration.ofSeconds(1), () -> join(index, relay, duty));
          }
        };
    parents[index] = env.network().connect(relay.address(), Plane.STREAM, receiver);
    parents[index].send(new Encoder().u8(RivalRelay.JOIN).constant(duty).toBytes());
  }

  private void take(Decoder in, int sender) {
    long shown = in.varint();
    long before = head;
    for (Batch batch : in.list(Batch::decode)) {
      shown = Math.max(shown, batch.through());
      if (batch.after() == head) {
        batch.verify();
        head = batch.through();
      }
    }
    if (shown > head && pulledAfter[sender] != head) {
      pulledAfter[sender] = head;
      pull(parents[sender]);
    }
    if (head > before) {
      onHead.accept(head);
      if (plan.failover == Plan.Failover.ASKS) {
        askIfLate(1, SLACK.plusMillis(plan.turnMillis() * 3 / 2));
      }
    }
  }

  private void askIfLate(int standby, Duration wait) {
    if (timer != null) {
      timer.cancel();
    }
    Runnable ask =
        () -> {
          pull(parents[standby]);
          askIfLate(3 - standby, SLACK);
        };
    timer = env.loop().schedule(wait, () -> timer = env.loop().afterInput(ask));
  }

  private void pull(Link parent) {
    parent.send(new Encoder().u8(RivalRelay.PULL).varint(head).toBytes());
  }
}
