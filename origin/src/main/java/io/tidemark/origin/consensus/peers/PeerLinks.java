package io.tidemark.origin.consensus.peers;

import io.tidemark.core.Failures;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Requests and answers between members. A link that goes quiet is dropped and its calls fail. While
 * a request is long in arriving, its receiver says so, so that a slow link is not taken for dead.
 */
public final class PeerLinks {

  private static final Duration SILENCE = Duration.ofSeconds(2);
  private static final long NOTE_NANOS = SILENCE.toNanos() / 4;

  // The fields of a request and of an answer.
  private static final int ID = 1;
  private static final int BODY = 2;
  private static final int FAILURE = 3;

  /** In place of an answer, the id of the last whole request: the next one is arriving. */
  private static final int ARRIVING_AFTER = 4;

  private record Waiter(CompletableFuture<FieldReader> answer, Runnable onArriving) {}

  /** Answers a peer. The future may complete on any thread. */
  public interface Handler {
    CompletableFuture<Consumer<FieldWriter>> handle(PeerRequest request);
  }

  private final Env env;
  private final Function<String, @Nullable String> addresses;
  private final Map<String, Outgoing> outgoing = new HashMap<>();
  private final Set<Link> incoming = new HashSet<>();
  private long calls;
  private boolean closed;

  public PeerLinks(Env env, Function<String, @Nullable String> addresses) {
    this.env = env;
    this.addresses = addresses;
  }

  public void listen(Handler handler) {
    env.network().listen(Plane.CONSENSUS, link -> new Incoming(link, handler));
  }

  /** Completes on the loop. */
  public <T> CompletableFuture<T> call(
      String peer, PeerRequest request, Function<FieldReader, T> reader) {
    return call(peer, request, reader, () -> {});
  }

  /** {@code onArriving} runs whenever the peer says that more of this request has come. */
  public <T> CompletableFuture<T> call(
      String peer, PeerRequest request, Function<FieldReader, T> reader, Runnable onArriving) {
    String address = addresses.apply(peer);
    if (closed || address == null) {
      return CompletableFuture.failedFuture(new IOException("no way to reach " + peer));
    }
    long id = ++calls;
    byte[] frame = FieldWriter.toBytes(out -> out.uint(ID, id).message(BODY, request::write));
    return outgoing
        .computeIfAbsent(peer, _ -> new Outgoing(peer, address))
        .send(id, frame, onArriving)
        .thenApply(reader);
  }

  /** How much of the calls to this peer has yet to leave. */
  public long queuedBytes(String peer) {
    Outgoing out = outgoing.get(peer);
    return out == null ? 0 : out.link.queuedBytes();
  }

  /** To be called several times a second. */
  public void dropSilent() {
    long before = env.clock().nanos() - SILENCE.toNanos();
    for (Outgoing peer : List.copyOf(outgoing.values())) {
      if (!peer.waiting.isEmpty() && peer.heardNanos < before) {
        peer.drop("no answer");
      }
    }
  }

  public void close() {
    closed = true;
    List.copyOf(outgoing.values()).forEach(peer -> peer.drop("shutting down"));
    incoming.forEach(Link::close);
  }

  private final class Outgoing implements Link.Receiver {
    private final String peer;
    private final Link link;
    private final NavigableMap<Long, Waiter> waiting = new TreeMap<>();
    private long heardNanos;

    Outgoing(String peer, String address) {
      this.peer = peer;
      this.link = env.network().connect(address, Plane.CONSENSUS, this);
    }

    CompletableFuture<FieldReader> send(long id, byte[] frame, Runnable onArriving) {
      if (waiting.isEmpty()) {
        heardNanos = env.clock().nanos();
      }
      var answer = new CompletableFuture<FieldReader>();
      waiting.put(id, new Waiter(answer, onArriving));
      link.send(frame);
      return answer;
    }

    @Override
    public void onFrame(byte[] frame) {
      Decoder.require(
          link.peerMayBe(Role.ORIGIN) && link.peerMayBeNamed(peer),
          "its credentials are for another node");
      heardNanos = env.clock().nanos();
      var in = FieldReader.of(frame);
      long id = in.uint(ID);
      String failure = in.optionalMessage(FAILURE, cause -> cause.string(1));
      FieldReader body = in.view(BODY).fields();
      Waiter waiter = waiting.remove(id);
      if (in.has(ARRIVING_AFTER)) {
        Optional.ofNullable(waiting.higherEntry(in.uint(ARRIVING_AFTER)))
            .ifPresent(next -> next.getValue().onArriving().run());
      } else if (waiter != null && failure != null) {
        waiter.answer().completeExceptionally(new IOException(failure));
      } else if (waiter != null) {
        waiter.answer().complete(body);
      }
    }

    @Override
    public void onClose(String reason) {
      outgoing.remove(peer, this);
      var failure = new IOException(reason);
      List.copyOf(waiting.values()).forEach(each -> each.answer().completeExceptionally(failure));
    }

    void drop(String reason) {
      link.close();
      onClose(reason);
    }
  }

  private final class Incoming implements Link.Receiver {
    private final Link link;
    private final Handler handler;
    private long lastId;

    /** When the request that is arriving began, or was last noted. Null between requests. */
    private @Nullable Long notedNanos;

    Incoming(Link link, Handler handler) {
      this.link = link;
      this.handler = handler;
      incoming.add(link);
    }

    @Override
    public void onProgress() {
      long now = env.clock().nanos();
      if (notedNanos == null) {
        notedNanos = now;
      } else if (now - notedNanos >= NOTE_NANOS) {
        notedNanos = now;
        link.send(FieldWriter.toBytes(out -> out.optionalUint(ARRIVING_AFTER, lastId)));
      }
    }

    @Override
    public void onFrame(byte[] frame) {
      Decoder.require(link.peerMayBe(Role.ORIGIN), "the peer is not an origin");
      Decoder.require(!closed, "shutting down");
      var in = FieldReader.of(frame);
      long id = in.uint(ID);
      lastId = id;
      notedNanos = null;
      PeerRequest request = in.view(BODY).fields().oneOf(PeerRequest::read);
      CompletableFuture<Consumer<FieldWriter>> answered =
          request == null
              ? CompletableFuture.failedFuture(
                  new IOException("only a later release knows this request"))
              : handler.handle(request);
      answered.whenCompleteAsync(
          (answer, failure) -> {
            var bytes = new Encoder();
            var out = new FieldWriter(bytes).uint(ID, id);
            out.message(FAILURE, failure, (cause, to) -> to.string(1, Failures.describe(cause)));
            if (failure == null) {
              out.message(BODY, answer);
            }
            link.send(bytes.toBytes());
          },
          env.loop());
    }

    @Override
    public void onClose(String reason) {
      incoming.remove(link);
    }
  }
}
