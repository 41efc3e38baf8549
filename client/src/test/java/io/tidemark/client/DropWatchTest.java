package io.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.client.http.KnownOrigins;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.version.VersionStates;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DropWatchTest {
  private static final UUID OLD = new UUID(0, 1);
  private static final UUID NEW = new UUID(0, 2);
  private static final TableName IDS = new TableName("ids");

  @AutoClose private final FakeNode origin = new FakeNode();
  @AutoClose private final FakeNode other = new FakeNode();
  private final KnownOrigins known = new KnownOrigins(List.of(origin.url), false);
  private long nanos;

  DropWatchTest() throws IOException {}

  private static final class FakeNode implements AutoCloseable {
    final Map<String, byte[]> answers = new ConcurrentHashMap<>();
    final List<String> asked = new CopyOnWriteArrayList<>();
    final HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    final String url = "http://127.0.0.1:" + server.getAddress().getPort();

    FakeNode() throws IOException {
      server.createContext(
          "/",
          call -> {
            String path = call.getRequestURI().getPath();
            byte[] found = answers.get(path);
            byte[] body =
                found != null
                    ? found
                    : "{\"error\": \"no_such_table\", \"message\": \"none\"}".getBytes(UTF_8);
            call.sendResponseHeaders(found == null ? 404 : 200, body.length);
            call.getResponseBody().write(body);
            call.close();
            asked.add(path);
          });
      server.start();
    }

    Catalog offer(UUID log) {
      var self = new Node("origin", Role.ORIGIN, "r", "z", "127.0.0.1:1", url);
      var catalog =
          new Catalog(log, 1, List.of(self), List.of(), 0, null, 0, 0, VersionStates.NONE);
      answers.put("/v1/catalog", catalog.toBytes());
      return catalog;
    }

    void sayDropped(UUID log, boolean dropped) {
      answers.put(HttpDirectory.DROPPED_PATH + log, String.valueOf(dropped).getBytes(UTF_8));
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }

  private DropWatch watch(String... relays) {
    return new DropWatch(new HttpDirectory(known, List.of(relays), null, IDS), "bid-1", true);
  }

  /** Until the origin has answered three questions, or the table counts as dropped. */
  private boolean serveOld(DropWatch watch) {
    origin.asked.clear();
    var health = new Health(Health.State.CUT_OFF, OLD, 1, 1, 0, 0, false, 0, 0, "", 0);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          nanos += Duration.ofMinutes(1).toNanos();
          watch.review(health, nanos);
          return watch.isDropped() || origin.asked.size() >= 3;
        });
    return watch.isDropped();
  }

  @Test
  void onlyTheDropOfTheServedLogCountsAndNoDenialIsFinal() {
    DropWatch watch = watch();
    watch.remember(origin.offer(NEW));
    origin.sayDropped(NEW, true);
    origin.sayDropped(OLD, false);
    watch.lookup(NEW).join();
    assertThat(serveOld(watch)).isFalse();

    origin.sayDropped(OLD, true);
    assertThat(serveOld(watch)).isTrue();
  }

  @Test
  void aCatalogWithoutAVersionDoesNotConfirmTheName() {
    DropWatch watch = watch();
    watch.remember(origin.offer(NEW));
    watch.lookup(NEW).join();
    assertThat(watch.isPublished()).isFalse();
  }

  @Test
  void aCutOffRelayNeitherHidesADropNorBringsTheTableBack() {
    other.offer(OLD);
    origin.sayDropped(OLD, true);
    DropWatch watch = watch(other.url);
    watch.remember(watch.lookup(OLD).join());

    assertThat(serveOld(watch)).isTrue();
    var restarted = new HttpDirectory(List.of(origin.url), List.of(other.url), null, IDS);
    assertThatThrownBy(restarted.lookup()::join).hasMessageContaining("dropped");
  }

  @Test
  void aDropEndsOnlyWhenAMajorityHasTheLogAgain() {
    origin.offer(OLD);
    origin.sayDropped(OLD, true);
    DropWatch watch = watch();
    watch.remember(watch.lookup(OLD).join());
    assertThat(serveOld(watch)).isTrue();

    assertThatThrownBy(watch().lookup()::join).as("it is cut off").hasMessageContaining("dropped");
    origin.answers.put(
        HttpDirectory.DROPS_PATH, "{\"logs\": [\"%s\"]}".formatted(OLD).getBytes(UTF_8));
    assertThatThrownBy(watch().lookup()::join).hasMessageContaining("dropped");
    origin.answers.put(HttpDirectory.DROPS_PATH, "{\"logs\": []}".getBytes(UTF_8));
    assertThat(watch().lookup().join().logId()).isEqualTo(OLD);
  }

  @Test
  void originsThatOneTableHasLearnedOfGiveAnotherAndTellOfARestore() {
    origin.close();
    new HttpDirectory(known, List.of(), null, TableName.DEFAULT).remember(other.offer(OLD));
    other.offer(NEW);

    assertThat(watch().lookup().join().logId()).isEqualTo(NEW);
    assertThat(watch().lookup(OLD).join().logId()).isEqualTo(NEW);
    assertThatThrownBy(watch().lookup(NEW)::join).hasMessageContaining(origin.url);
  }

  @Test
  void aRelaysAnswerIsHearsayUntilAnOriginAnswers() {
    other.offer(OLD);
    DropWatch watch = watch(other.url);
    assertThat(watch.lookup(OLD).join().logId()).isEqualTo(OLD);
    assertThat(watch.isHearsay()).isTrue();
    origin.offer(NEW);
    assertThat(watch.lookup(OLD).join().logId()).isEqualTo(NEW);
    assertThat(watch.isHearsay()).isFalse();
  }

  @Test
  void anOriginThatLagsAndStillOffersTheTableDoesNotHideItsDrop() {
    origin.offer(OLD);
    origin.sayDropped(OLD, false);
    other.offer(NEW);
    other.sayDropped(OLD, true);
    var both = new HttpDirectory(List.of(origin.url, other.url), List.of(), null, IDS);
    var watch = new DropWatch(both, "bid-1", true);
    watch.remember(watch.lookup(OLD).join());
    assertThat(serveOld(watch)).isTrue();
  }
}
