package io.tidemark.origin.parts;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Failures;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.store.NotReadyException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * A table server's link to one origin, on which it answers what it is asked. On the control loop.
 */
final class OriginLink implements Link.Receiver {
  private static final Duration LONGEST_FIND = Duration.ofMillis(500);

  /** The stream brings a new epoch a moment after the question does. */
  private static final Duration NEW_EPOCH = Duration.ofMillis(100);

  private final TableServer.Loops loops;
  private final HeldParts parts;
  private final Bulk bulk;
  private final Link link;

  /** They change on the stream's loop. */
  private final Map<Long, Pin> pins = new ConcurrentSkipListMap<>();

  private long heardNanos;
  private boolean closed;

  OriginLink(TableServer.Loops loops, Node self, String address, HeldParts parts, Bulk bulk) {
    this.loops = loops;
    this.parts = parts;
    this.bulk = bulk;
    heardNanos = loops.control().clock().nanos();
    link = loops.control().network().connect(address, Plane.ROWS, Priority.SERVER, this);
    link.send(new ServerReply.Sent(0, new ServerReply.Hello(self, NodeInfo.own(null))).toBytes());
  }

  /** An origin asks for a report every second at least. */
  boolean isDead() {
    return closed || loops.control().clock().nanos() - heardNanos > Sighting.SILENCE.toNanos();
  }

  /** Safe on any thread. */
  Optional<Pin> pin(long id) {
    return Optional.ofNullable(pins.get(id));
  }

  @Override
  public void onProgress() {
    heardNanos = loops.control().clock().nanos();
  }

  @Override
  public void onFrame(byte[] frame) {
    Decoder.require(link.peerMayBe(Role.ORIGIN), "only origins may ask a table server");
    onProgress();
    var sent = Ask.Sent.fromBytes(frame);
    CompletableFuture.completedFuture(sent)
        .thenCompose(_ -> answer(sent.ask(), sent.epoch()))
        .exceptionally(failure -> new ServerReply.Failed(Failures.describe(failure)))
        .thenAcceptAsync(
            reply -> link.send(new ServerReply.Sent(sent.id(), reply).toBytes()),
            loops.control().loop());
  }

  private CompletableFuture<ServerReply> answer(@Nullable Ask ask, long epoch) {
    return switch (ask) {
      case null ->
          CompletableFuture.completedFuture(new ServerReply.Failed("it is of an earlier release"));
      case Ask.Follow m -> {
        parts.follow(m);
        yield CompletableFuture.completedFuture(new ServerReply.Done());
      }
      case Ask.Report m ->
          Polling.until(
                  loops.control(), NEW_EPOCH, () -> Optional.of(epoch).filter(parts::hasHeardOf))
              .handle((_, _) -> parts.report(m, epoch));
      case Ask.Find m ->
          Polling.until(
              loops.control(),
              LONGEST_FIND,
              () -> parts.vouched(m.part(), epoch).flatMap(part -> part.find(m)));
      case Ask.NextSweep m -> part(Placement.partOfShard(m.firstShard()), epoch).nextSweep(m);
      case Ask.OfPin m ->
          CompletableFuture.completedFuture(m)
              .thenComposeAsync(_ -> step(m, epoch), loops.stream().loop());
    };
  }

  private HeldPart part(int index, long epoch) {
    return parts
        .vouched(index, epoch)
        .orElseThrow(() -> new NotReadyException("it does not hold that part in this epoch"));
  }

  private CompletableFuture<ServerReply> step(Ask.OfPin ask, long epoch) {
    Pin pin = pins.computeIfAbsent(ask.pin(), _ -> new Pin(loops.stream(), bulk));
    return switch (ask) {
      case Ask.Pause m ->
          CompletableFuture.completedFuture(pin.pause(part(m.part(), epoch), m.version()));
      case Ask.Reach m -> pin.reach(m).whenComplete((_, _) -> part(m.part(), epoch));
      case Ask.Read m -> CompletableFuture.completedFuture(pin.read(m));
      case Ask.DigestShards m -> CompletableFuture.completedFuture(pin.digestShards(m.part()));

      case Ask.Write m -> pin.write(m.parts());
      case Ask.Seal m -> pin.seal(m.manifest());
      case Ask.End _ -> {
        pins.remove(ask.pin());
        pin.close();
        yield CompletableFuture.completedFuture(new ServerReply.Done());
      }
    };
  }

  @Override
  public void onClose(String reason) {
    close();
  }

  void close() {
    closed = true;
    link.close();
    loops.stream()
        .loop()
        .execute(() -> {
          pins.values().forEach(Pin::close);
          pins.clear();
        });
  }
}
