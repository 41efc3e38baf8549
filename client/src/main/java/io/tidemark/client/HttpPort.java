package io.tidemark.client;

import io.tidemark.net.Address;
import io.tidemark.net.tls.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * How {@link SubscriberBuilder#http} reaches the sidecar's HTTP interface, which is built on this
 * module. Applications have no use for it.
 */
public interface HttpPort extends AutoCloseable {
  /** Those of the subscriber. */
  record Settings(
      Path directory,
      String name,
      String region,
      String zone,
      Address listen,
      Address http,
      @Nullable String advertise,
      @Nullable Credentials credentials,
      boolean insecure) {}

  /** A service that binds the port. */
  interface Opener {
    HttpPort open(Settings settings) throws IOException;
  }

  static HttpPort open(Settings settings) throws IOException {
    return ServiceLoader.load(Opener.class, HttpPort.class.getClassLoader())
        .findFirst()
        .orElseThrow(() ->
            new IllegalStateException(
                "the HTTP port is missing from the class path: if you repack the library, keep its META-INF/services"))
        .open(settings);
  }

  /** Where others reach it. */
  String url();

  /** Begins to answer. */
  void serve(Subscriber subscriber);

  @Override
  void close();
}
