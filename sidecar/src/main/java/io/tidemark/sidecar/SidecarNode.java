package io.tidemark.sidecar;

import io.tidemark.client.Subscriber;
import io.tidemark.client.SubscriberBuilder;
import io.tidemark.core.Failures;
import io.tidemark.core.Node;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import io.tidemark.sidecar.redis.RedisServer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Starts a subscriber and puts its HTTP interface in front of it. */
public final class SidecarNode implements RunningNode {
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final SubscriberHttp http;
  private final Subscriber subscriber;

  private SidecarNode(NodeOptions options, SubscriberBuilder tuned, @Nullable String resp)
      throws IOException {
    try {
      http = new SubscriberHttp(options);
      opened.push(http);
      subscriber =
          tuned
              .origins(options.origins())
              .directory(options.dir())
              .name(options.name())
              .region(options.region())
              .zone(options.zone())
              .listen(options.listen().toString())
              .advertise(options.advertise())
              .statusUrl(http.url())
              .sharedCredentials(options.credentials())
              .insecure(options.insecure())
              .start();
      opened.addLast(subscriber);
      String respAddress = null;
      if (resp != null) {
        var redis = new RedisServer(subscriber, resp, options.credentials(), options.insecure());
        opened.push(redis);
        redis.onClient(http.readers::uses);
        respAddress = redis.address();
      }
      http.serve(subscriber, respAddress);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public static SidecarNode start(NodeOptions options) throws IOException {
    return start(options, Subscriber.builder(), null);
  }

  /**
   * Starts with the builder's budgets and listeners; the options give the rest.
   *
   * @param resp where to answer Redis clients, if anywhere
   */
  public static SidecarNode start(
      NodeOptions options, SubscriberBuilder tuned, @Nullable String resp) throws IOException {
    return new SidecarNode(options, tuned, resp);
  }

  public Subscriber subscriber() {
    return subscriber;
  }

  @Override
  public Set<String> routes() {
    return http.routes();
  }

  @Override
  public Node node() {
    return subscriber.table(subscriber.tables().getFirst()).status().node();
  }

  @Override
  public synchronized void close() {
    Failures.closeAll(opened);
  }
}
