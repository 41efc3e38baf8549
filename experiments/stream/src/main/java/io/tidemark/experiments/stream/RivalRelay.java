package io.tidemark.experiments.stream;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Batch;
import io.tidemark.core.Node;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.stream.Directory;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Window;
import io.tidemark.stream.tree.Uplink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The parent's side of the rival ways to fail over. The log's own clock is cut into turns, so
 * relays agree on them without talking. It has no ticks, no budget and no rule for a slow child.
 */
final class RivalRelay {
  /** What a child wants of one parent. */
  enum Duty {
    FIRST_TURN,
    SECOND_TURN,
    THIRD_TURN,
    EVERY_TURN,
    HEADS,
    NOTHING
  }

  static final int JOIN = 0;
  static final int PULL = 1;

  /** A head is older than a turn by this much, so that a primary on time has delivered it. */
  private static final Duration HEAD_MARGIN = Duration.ofMillis(6);

  private final Env env;
  private final Window window;
  private final Plan plan;
  private final Map<Duty, List<Link>> children = new EnumMap<>(Duty.class);
  private final TreeMap<Long, Long> headsByNanos = new TreeMap<>();
  private long sent;

  RivalRelay(Env env, Bulk bulk, Disk disk, Node self, Directory directory, Plan plan) {
    var uplink = new Uplink(env, disk, self, directory, bulk, StreamSettings.defaults());
    this.env = env;
    this.window = uplink.live().window();
    this.plan = plan;
    env.loop()
        .execute(() -> {
          uplink.live().listen(this::sendFinishedTurns);
          env.network().listen(Plane.STREAM, this::accept);
          uplink.start();
        });
    // Relays start apart, so their heads do not come together.
    Duration headsEvery = Duration.ofMillis(plan.headsMillis);
    env.loop().schedule(env.jitter(headsEvery), () -> env.every(headsEvery, this::sendHeads));
  }

  private Link.Receiver accept(Link link) {
    return new Link.Receiver() {
      @Override
      public void onFrame(byte[] frame) {
        var in = new Decoder(frame);
        if (in.u8() == JOIN) {
          with(in.constant(Duty.values())).add(link);
        } else {
          link.send(frame(0, batchesAfter(in.varint())));
        }
      }

      @Override
      public void onClose(String reason) {
        children.values().forEach(links -> links.remove(link));
      }
    };
  }

  /** A turn is over once the next beat would fall outside it, or a later batch has come. */
  private void sendFinishedTurns() {
    headsByNanos.put(env.clock().nanos(), window.head());
    var turn = new ArrayList<Batch>();
    for (Batch batch : batchesAfter(Math.max(sent, window.after()))) {
      if (!turn.isEmpty() && turnOf(batch, 0) != turnOf(turn.getFirst(), 0)) {
        send(turn);
      }
      turn.add(batch);
      if (turnOf(batch, Plan.BEAT.toMillis()) != turnOf(batch, 0)) {
        send(turn);
      }
    }
  }

  private long turnOf(Batch batch, long laterMillis) {
    return (batch.savedAtMillis() + laterMillis) / plan.turnMillis();
  }

  private void send(List<Batch> turn) {
    byte[] frame = frame(0, turn);
    with(Duty.values()[(int) (turnOf(turn.getFirst(), 0) % 3)]).forEach(link -> link.send(frame));
    with(Duty.EVERY_TURN).forEach(link -> link.send(frame));
    sent = turn.getLast().through();
    turn.clear();
  }

  private void sendHeads() {
    long then = env.clock().nanos() - HEAD_MARGIN.plusMillis(plan.turnMillis()).toNanos();
    Map.Entry<Long, Long> old = headsByNanos.floorEntry(then);
    if (old != null) {
      byte[] frame = frame(old.getValue(), List.of());
      with(Duty.HEADS).forEach(link -> link.send(frame));
      headsByNanos.headMap(old.getKey()).clear();
    }
  }

  private List<Link> with(Duty duty) {
    return children.computeIfAbsent(duty, _ -> new ArrayList<>());
  }

  private List<Batch> batchesAfter(long position) {
    return window.read(position, Long.MAX_VALUE, 1 << 20);
  }

  private static byte[] frame(long head, List<Batch> batches) {
    return new Encoder().varint(head).list(batches, Batch::encode).toBytes();
  }
}
