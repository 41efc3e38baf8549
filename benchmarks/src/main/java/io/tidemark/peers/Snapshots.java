package io.tidemark.peers;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.net.Address;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.Executors;

/**
 * Stands in for the object store from which a Kafka consumer would load a table, as a log of edits
 * cannot be compacted. It serves the newest snapshot from the driver's machine.
 */
final class Snapshots {
  private volatile byte[] newest;

  Snapshots(Setup setup, Source.Cut first) throws IOException {
    newest = encode(first);
    var server = HttpServer.create(address(setup).resolve(), setup.readers);
    server.createContext(
        "/",
        exchange -> {
          byte[] snapshot = newest;
          try (exchange) {
            exchange.sendResponseHeaders(200, snapshot.length);
            exchange.getResponseBody().write(snapshot);
          }
        });
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  void replace(Source.Cut cut) {
    newest = encode(cut);
  }

  private static byte[] encode(Source.Cut cut) {
    var out = new Encoder().string(cut.mark().text());
    cut.table().encode(out);
    return Zstd.compress(out.toBytes());
  }

  static Source.Cut fetch(Setup setup) throws IOException {
    try (var body = URI.create("http://" + address(setup)).toURL().openStream();
        var plain = new ZstdInputStream(body)) {
      return Decoder.whole(
          plain.readAllBytes(), in -> new Source.Cut(Mark.parse(in.string()), Table.decode(in)));
    }
  }

  private static Address address(Setup setup) {
    return setup.driver().beside("snapshots", 1).address();
  }
}
