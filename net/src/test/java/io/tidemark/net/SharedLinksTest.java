package io.tidemark.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.TableName;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.TableScope;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tables' links on one real connection, and their loops on shared threads. */
class SharedLinksTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private Transport caller;
  private Transport server;

  private static class End implements Link.Receiver {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final CompletableFuture<String> closed = new CompletableFuture<>();
    volatile Link link;

    @Override
    public void onFrame(byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void onClose(String reason) {
      closed.complete(reason);
    }
  }

  private record Side(TableScope scope, Env env) {
    static Side of(Transport node, String table) {
      TableScope scope = node.tables().open(new TableName(table));
      return new Side(scope, scope.env(node.streamEnv()));
    }

    void run(Runnable task) {
      CompletableFuture.runAsync(task, env.loop()).join();
    }

    End listen(Plane plane) {
      var end = new End();
      run(() ->
          env.network()
              .listen(
                  plane,
                  link -> {
                    end.link = link;
                    return end;
                  }));
      // A timer passes through the connections' loop, which is listening by then.
      env.after(Duration.ofMillis(1)).join();
      return end;
    }

    End dial(Transport to, Plane plane, byte[]... frames) {
      var end = new End();
      run(() -> {
        end.link = env.network().connect(to.address(), plane, end);
        List.of(frames).forEach(end.link::send);
      });
      return end;
    }
  }

  @BeforeEach
  void start() throws IOException {
    caller = new Transport(null, null, failures::add);
    server = new Transport(Address.ANY_LOOPBACK_PORT, null, failures::add);
  }

  @AfterEach
  void stop() {
    caller.close();
    server.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void eachTableGetsItsOwnFramesWholeAndInOrder() throws Exception {
    var random = new Random(7);
    var sent = new LinkedHashMap<End, byte[][]>();
    for (int table = 0; table < 8; table++) {
      byte[][] frames = new byte[24][];
      for (int i = 0; i < frames.length; i++) {
        frames[i] = new byte[random.nextInt(1 << i)];
        random.nextBytes(frames[i]);
      }
      sent.put(Side.of(server, "t" + table).listen(Plane.STREAM), frames);
      Side.of(caller, "t" + table).dial(server, Plane.STREAM, frames);
    }
    for (var table : sent.entrySet()) {
      for (byte[] frame : table.getValue()) {
        assertThat(Arrays.equals(table.getKey().frames.take(), frame)).isTrue();
      }
    }
  }

  @Test
  void aTableWhoseLoopStandsStillStopsOnlyItsOwnSender() throws Exception {
    Side stuck = Side.of(server, "stuck");
    End atStuck = stuck.listen(Plane.STREAM);
    End atQuiet = Side.of(server, "quiet").listen(Plane.STREAM);
    var release = new CompletableFuture<Void>();
    stuck.env.loop().execute(release::join);
    End flood = Side.of(caller, "stuck").dial(server, Plane.STREAM, new byte[12 << 20]);
    Side.of(caller, "quiet").dial(server, Plane.STREAM, new byte[] {1});

    assertThat(atQuiet.frames.take()).containsExactly(1);
    assertThat(flood.link.queuedBytes()).isGreaterThan(8 << 20);
    release.complete(null);
    assertThat(atStuck.frames.take()).hasSize(12 << 20);
  }

  @Test
  void aTableThatIsClosedOrUnknownEndsItsLinksAndNoOthers() throws Exception {
    Side dropped = Side.of(server, "dropped");
    End atDropped = dropped.listen(Plane.HISTORY);
    End atKept = Side.of(server, "kept").listen(Plane.HISTORY);
    Side kept = Side.of(caller, "kept");
    End keptEnd = kept.dial(server, Plane.HISTORY);
    End droppedEnd = Side.of(caller, "dropped").dial(server, Plane.HISTORY, new byte[0]);
    atDropped.frames.take();
    dropped.scope.close().join();

    assertThat(droppedEnd.closed.join()).contains("no longer serves the table dropped");
    assertThat(Side.of(caller, "other").dial(server, Plane.HISTORY).closed.join())
        .contains("does not serve the table other");
    kept.run(() -> {
      keptEnd.link.send(new byte[] {2});
      keptEnd.link.close();
    });
    assertThat(atKept.closed.join()).isEqualTo("closed by the peer");
    assertThat(atKept.frames).containsExactly(new byte[] {2});
  }

  @Test
  void anotherLogOfTheSameNameIsAGuestOfTheStreamAndGetsNothingElse() throws Exception {
    Side now = Side.of(server, "ids");
    Side before = Side.of(caller, "ids");
    now.env.network().belongTo(UUID.randomUUID());
    before.env.network().belongTo(UUID.randomUUID());
    End stream = now.listen(Plane.STREAM);
    End history = now.listen(Plane.HISTORY);

    before.dial(server, Plane.STREAM, new byte[1]);
    stream.frames.take();
    assertThat(stream.link.isGuest()).isTrue();
    assertThat(before.dial(server, Plane.HISTORY, new byte[1]).closed.join())
        .contains("the same log");
    assertThat(history.link).isNull();
  }

  @Test
  void aFrameOverItsPlanesLimitIsRefused() {
    End history = Side.of(server, "ids").listen(Plane.HISTORY);
    Side.of(caller, "ids").dial(server, Plane.HISTORY, new byte[2 << 20]).closed.join();
    assertThat(history.frames).isEmpty();
  }
}
