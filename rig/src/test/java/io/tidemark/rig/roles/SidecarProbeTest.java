package io.tidemark.rig.roles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.TableName;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Contents;
import io.tidemark.rig.history.Event.Read;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SidecarProbeTest {
  @Test
  void anAnswersTimesEncloseTheMomentAtWhichItWasMade(@TempDir Path folder) throws IOException {
    var sidecar = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    AtomicLong read =
        answer(
            sidecar,
            "/v1/read",
            "{\"version\":1,\"position\":2,\"staleness_ms\":3,\"rows\":[{},null,null,null]}");
    AtomicLong dumped = answer(sidecar, "/v1/dump", "{\"version\":1,\"position\":2,\"rows\":0}");
    sidecar.start();
    try (var api = new NodeApi("http://127.0.0.1:" + sidecar.getAddress().getPort(), null);
        var recorder = new Recorder(folder, Trace.SUBSCRIBER, "s")) {
      new SidecarProbe(new Workload(1, 100), api, TableName.DEFAULT, recorder, () -> true).run();
    } finally {
      sidecar.stop(0);
    }

    History history = History.read(folder);
    Read row = history.all(Read.class).getFirst();
    Contents table = history.all(Contents.class).getFirst();
    assertThat(read.get()).isBetween(row.micros(), row.micros() + row.tookMicros());
    assertThat(dumped.get()).isBetween(table.micros(), table.micros() + table.tookMicros());
  }

  /** Gives the time at which the answer was last made. */
  private static AtomicLong answer(HttpServer server, String path, String json) {
    var madeMicros = new AtomicLong();
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            madeMicros.set(Event.now());
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(json.getBytes(UTF_8));
          }
        });
    return madeMicros;
  }
}
