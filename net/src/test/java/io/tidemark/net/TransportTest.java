package io.tidemark.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import io.tidemark.simkit.Seed;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TransportTest {
  private final BlockingQueue<Object> failures = new LinkedBlockingQueue<>();
  private final Transport server = new Transport(Address.ANY_LOOPBACK_PORT, null, failures::add);
  private final Transport client = new Transport(null, null, failures::add);

  private final AtomicInteger sent = new AtomicInteger(1);

  TransportTest() throws IOException {}

  @AfterEach
  void stop() {
    client.close();
    server.close();
    assertThat(failures).isEmpty();
  }

  private static class Inbox implements Link.Receiver {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final CompletableFuture<String> closed =
        new CompletableFuture<String>().orTimeout(20, TimeUnit.SECONDS);
    final AtomicInteger drains = new AtomicInteger();

    @Override
    public void onFrame(byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void onDrained() {
      drains.incrementAndGet();
    }

    @Override
    public void onClose(String reason) {
      closed.complete(reason);
    }

    byte[] next() throws InterruptedException {
      return frames.poll(20, TimeUnit.SECONDS);
    }
  }

  private static <T> T on(Env env, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, env.loop()).orTimeout(20, TimeUnit.SECONDS).join();
  }

  private Link send(Plane plane, Inbox inbox, byte[]... frames) {
    return on(
        client.streamEnv(),
        () -> {
          Link link = client.streamEnv().network().connect(server.address(), plane, inbox);
          Arrays.stream(frames).forEach(link::send);
          return link;
        });
  }

  private void answerWith(Env env, Plane plane, Function<byte[], byte[]> answer) {
    env.network()
        .listen(
            plane,
            link ->
                new Inbox() {
                  @Override
                  public void onFrame(byte[] frame) {
                    link.send(answer.apply(frame));
                  }
                });
  }

  @Test
  void bytesAreDelayedUntilThePeersKernelHasThemAndNoLonger() throws Exception {
    answerWith(server.streamEnv(), Plane.STREAM, _ -> new byte[1]);
    var inbox = new Inbox();
    Link link = send(Plane.STREAM, inbox, new byte[1]);
    inbox.next();
    var thaw = new CompletableFuture<Void>().orTimeout(60, TimeUnit.SECONDS);
    var frozen = new CompletableFuture<Void>();
    server
        .streamEnv()
        .loop()
        .execute(() -> {
          frozen.complete(null);
          thaw.join();
        });
    frozen.join();
    Env env = client.streamEnv();

    env.loop().execute(() -> link.send(new byte[100]));
    await().until(() -> on(env, link::sendDelayNanos) == 0);

    // Small frames, until the peer's buffer is full and some wait in this machine's kernel alone.
    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofSeconds(50))
        .until(() ->
            on(
                env,
                () -> {
                  long nanos = link.sendDelayNanos();
                  if (nanos == 0) {
                    link.send(new byte[32 << 10]);
                  }
                  return nanos > Duration.ofMillis(500).toNanos();
                }));
    assertThat(on(env, link::queuedBytes)).isZero();

    thaw.complete(null);
    await().until(() -> on(env, link::sendDelayNanos) == 0);
  }

  @Test
  void framesOfEverySizeArriveWholeAndInOrder() throws Exception {
    var random = new Random(Seed.fresh());
    byte[][] frames = new byte[400][];
    for (int i = 0; i < frames.length; i++) {
      // Sizes around a slice's put headers at every place near its end.
      frames[i] =
          new byte
              [i == 7 ? 9 << 20 : i % 3 == 0 ? 65_510 + random.nextInt(40) : random.nextInt(12)];
      random.nextBytes(frames[i]);
    }
    answerWith(server.bulkEnv(), Plane.BULK, frame -> frame);
    var inbox = new Inbox();
    Link link = send(Plane.BULK, inbox, frames);
    for (byte[] frame : frames) {
      assertThat(Arrays.equals(inbox.next(), frame)).isTrue();
    }
    assertThat(on(client.streamEnv(), link::queuedBytes)).isZero();
    assertThat(inbox.drains).hasPositiveValue();
  }

  @Test
  void aHeaderMayFallAnywhereNearTheEndOfARecordOrOfABulkSlice() throws Exception {
    var random = new Random(Seed.fresh());
    var received = new Inbox();
    server.bulkEnv().network().listen(Plane.BULK, _ -> received);
    Link link = send(Plane.BULK, new Inbox(), new byte[1]);
    received.next();
    for (int end : new int[] {16 << 10, FrameQueue.BULK_SLICE_BYTES}) {
      for (int bytes = end - 20; bytes <= end; bytes++) {
        List<byte[]> frames = List.of(new byte[bytes], new byte[0], new byte[3]);
        frames.forEach(random::nextBytes);
        client.streamEnv().loop().execute(() -> frames.forEach(link::send));
        for (byte[] frame : frames) {
          assertThat(Arrays.equals(received.next(), frame)).isTrue();
        }
      }
    }
    await().until(() -> on(client.streamEnv(), link::queuedBytes) == 0);
  }

  @Test
  void eachPlaneOfTheOnePortIsServedOnItsOwnLoop() throws Exception {
    Function<byte[], byte[]> threadName = _ -> Thread.currentThread().getName().getBytes(UTF_8);
    answerWith(server.streamEnv(), Plane.STREAM, threadName);
    answerWith(server.bulkEnv(), Plane.BULK, threadName);
    for (Plane plane : List.of(Plane.STREAM, Plane.BULK)) {
      var inbox = new Inbox();
      send(plane, inbox, new byte[1]);
      assertThat(new String(inbox.next(), UTF_8)).containsIgnoringCase(plane.name());
    }
    var unserved = new Inbox();
    send(Plane.CONTROL, unserved);
    assertThat(unserved.closed.join()).contains("not serving");
  }

  @Test
  void whatIsQueuedWhenALinkClosesStillArrives() throws Exception {
    var received = new Inbox();
    server.bulkEnv().network().listen(Plane.BULK, _ -> received);
    var inbox = new Inbox();
    Link link = send(Plane.BULK, inbox, new byte[1]);
    received.next();
    client
        .streamEnv()
        .loop()
        .execute(() -> {
          link.send(new byte[300_000]);
          link.close();
        });
    assertThat(received.next()).hasSize(300_000);
    assertThat(received.closed.join()).isNotEmpty();
    assertThat(inbox.closed).isNotDone();
  }

  @Test
  void aStalledReaderShowsInItsSendersQueue() throws Exception {
    var resume = new CompletableFuture<Void>();
    var stalled = new CompletableFuture<Void>();
    server
        .bulkEnv()
        .network()
        .listen(
            Plane.BULK,
            _ -> {
              stalled.complete(null);
              resume.join();
              return new Inbox();
            });
    var inbox = new Inbox();
    Link link = send(Plane.BULK, inbox, new byte[20 << 20]);
    stalled.get(20, TimeUnit.SECONDS);
    await()
        .during(Duration.ofMillis(200))
        .until(() -> on(client.streamEnv(), link::queuedBytes) > 16 << 20);
    resume.complete(null);
    await().until(() -> inbox.drains.get() == 1);
  }

  @Test
  void aFrameOverItsPlanesLimitClosesTheLink() {
    var received = new Inbox();
    server.streamEnv().network().listen(Plane.HISTORY, _ -> received);
    send(Plane.HISTORY, new Inbox(), new byte[2 << 20]);
    assertThat(received.closed.join()).contains("over the limit");
    assertThat(received.frames).isEmpty();
  }

  @Test
  void anUnknownFormatAndAForeignProtocolAreTurnedAway() throws Exception {
    server.streamEnv().network().listen(Plane.STREAM, _ -> new Inbox());
    assertThat(exchange(new byte[] {'T', 'D', 'M', 'K', 9, 0, 0, 1}))
        .startsWith('T', 'D', 'M', 'K', Hello.FORMAT);
    assertThat(exchange("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8))).isEmpty();
    assertThat(
            new Hello(2, Plane.STREAM, false, true, ClusterIdentity.NONE, Priority.USUAL)
                .mismatch(
                    new Hello(9, Plane.STREAM, false, true, ClusterIdentity.NONE, Priority.USUAL)))
        .contains("version 9 is unknown");
  }

  @Test
  void aNodeOfRelease3IsToldTheFormatAndTurnedAway() throws Exception {
    server.streamEnv().network().listen(Plane.STREAM, _ -> new Inbox());
    byte[] hello = Arrays.copyOf(new byte[] {'T', 'D', 'M', 'K', 3, 0, 0, 1}, 25);
    assertThat(exchange(hello)).startsWith('T', 'D', 'M', 'K', 4);
  }

  @Test
  void aLaterReleasesHelloIsReadByteByByteWithoutWhatItAdded() {
    var cluster = new UUID(1, 2);
    byte[] fields = FieldWriter.toBytes(out -> out.uuid(1, cluster).uint(2, 77).string(40, "new"));
    var hello = new Encoder().raw(new byte[] {'T', 'D', 'M', 'K', 4, 2, 0, 1, 0}).bytes(fields);
    var read = new ArrayList<Hello>();
    var channel = new EmbeddedChannel(new Hello.Reader(read::add));
    for (byte each : hello.toBytes()) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {each}));
    }
    assertThat(read)
        .containsExactly(new Hello(4, Plane.BULK, false, true, cluster, Priority.USUAL));
  }

  @Test
  void nodesOfTwoClustersMeetOnlyAsGuestsAndALinkEndsWhenItsNodeJoinsAnother() throws Exception {
    var ours = UUID.randomUUID();
    server.streamEnv().network().belongTo(ours);
    // On a shared plane each table has its own log: see SharedLinksTest.
    for (Plane plane : EnumSet.range(Plane.STREAM, Plane.CONSENSUS)) {
      answerWith(server.streamEnv(), plane, frame -> frame);
      client.bulkEnv().network().belongTo(ours);
      var before = new Inbox();
      Link member = send(plane, before, new byte[1]);
      assertThat(before.next()).hasSize(1);
      assertThat(member.isGuest()).isFalse();

      client.bulkEnv().network().belongTo(UUID.randomUUID());
      client.streamEnv().loop().execute(() -> member.send(new byte[2]));
      assertThat(before.closed.join()).contains("has joined a cluster");
      assertThat(before.frames).isEmpty();

      var after = new Inbox();
      Link stranger = send(plane, after, new byte[1]);
      if (plane == Plane.STREAM || plane == Plane.RAFT) {
        assertThat(after.next()).hasSize(1);
        assertThat(stranger.isGuest()).isTrue();
      } else {
        assertThat(after.closed.join()).contains("another cluster, that of log " + ours);
      }
    }
  }

  private byte[] exchange(byte[] request) throws IOException {
    Address address = Address.parse(server.address());
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout(20_000);
      socket.getOutputStream().write(request);
      return socket.getInputStream().readAllBytes();
    }
  }

  @Test
  void anAddressThatIsNoneArrivesAsAClose() {
    var inbox = new Inbox();
    on(client.streamEnv(), () -> client.streamEnv().network().connect("", Plane.STREAM, inbox));
    assertThat(inbox.closed.join()).contains("HOST:PORT");
  }

  @Test
  void aTaskThatThrowsIsReportedAndTheLoopGoesOn() throws Exception {
    client
        .streamEnv()
        .loop()
        .execute(() -> {
          throw new IllegalStateException("broken");
        });
    assertThat(failures.poll(20, TimeUnit.SECONDS)).isInstanceOf(IllegalStateException.class);
    assertThat(on(client.streamEnv(), () -> 1)).isOne();
  }

  @Test
  void aLoopThatStoodStillOverAFrameCanReadTheNextBeforeItGoesOn() throws Exception {
    var frames = new AtomicInteger();
    var framesAfterInput = new CompletableFuture<Integer>();
    var first = new CompletableFuture<Link>();
    answerWith(
        server.streamEnv(),
        Plane.STREAM,
        frame -> {
          if (frames.incrementAndGet() == 2) {
            Link other = first.join();
            client.streamEnv().loop().execute(() -> other.send(new byte[1]));
            await().until(() -> on(client.streamEnv(), other::queuedBytes) == 0);
            server.streamEnv().loop().afterInput(() -> framesAfterInput.complete(frames.get()));
          }
          return frame;
        });
    var inbox = new Inbox();
    first.complete(send(Plane.STREAM, inbox, new byte[1]));
    inbox.next();
    send(Plane.STREAM, new Inbox(), new byte[1]);
    assertThat(framesAfterInput.get(20, TimeUnit.SECONDS)).isEqualTo(3);
  }

  @Test
  void socketsThatTakeLongToReadLeaveTasksTheirShareOfTheLoop() throws Exception {
    var frames = new AtomicInteger();
    answerWith(
        server.streamEnv(),
        Plane.STREAM,
        frame -> {
          frames.incrementAndGet();
          LockSupport.parkNanos(20_000_000);
          return frame;
        });
    var inbox = new Inbox();
    Link link = send(Plane.STREAM, inbox, new byte[1]);
    inbox.next();
    var framesMeanwhile = new CompletableFuture<Integer>();
    Runnable task =
        () -> {
          // So that a frame waits whenever the sockets are served.
          on(client.streamEnv(), () -> sendOnce(link, frames.get()));
          LockSupport.parkNanos(1_100_000);
        };
    var loop = server.streamEnv().loop();
    loop.execute(() -> {
      for (int i = 0; i < 100; i++) {
        loop.execute(task);
      }
      loop.execute(() -> framesMeanwhile.complete(frames.get()));
    });
    assertThat(framesMeanwhile.get(60, TimeUnit.SECONDS)).isLessThan(60);
  }

  /** Sends a frame, unless one of those sent so far is unread. */
  private boolean sendOnce(Link link, int read) {
    boolean due = sent.compareAndSet(read, read + 1);
    if (due) {
      link.send(new byte[1]);
    }
    return due;
  }

  @Test
  void aJobThatGoesBySlicesLetsFramesThroughBetweenThem() throws Exception {
    var slices = new AtomicInteger();
    answerWith(server.streamEnv(), Plane.STREAM, _ -> new Encoder().varint(slices.get()).toBytes());
    var inbox = new Inbox();
    Link link = send(Plane.STREAM, inbox, new byte[1]);
    inbox.next();
    server
        .streamEnv()
        .loop()
        .execute(
            new Runnable() {
              @Override
              public void run() {
                if (slices.incrementAndGet() == 1) {
                  client.streamEnv().loop().execute(() -> link.send(new byte[1]));
                  await().until(() -> on(client.streamEnv(), link::queuedBytes) == 0);
                }
                LockSupport.parkNanos(2_000_000);
                server.streamEnv().loop().execute(this);
              }
            });
    assertThat(new Decoder(inbox.next()).varint()).isLessThan(10);
  }
}
