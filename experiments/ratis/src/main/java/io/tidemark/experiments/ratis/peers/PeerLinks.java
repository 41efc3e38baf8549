package io.tidemark.experiments.ratis.peers;

import io.tidemark.core.Failures;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Requests and answers between members. A link that goes quiet is dropped and its calls fail. */
public final class PeerLinks {
  private static final int FORMAT = 1;
  private static final Duration SILENCE = Duration.ofSeconds(2);

  /** Answers a peer. The future may complete on any thread. */
  public interface Handler {
    CompletableFuture<Consumer<Encoder>> handle(Request request);
  }

  private final Env env;
  private final Map<String, String> addresses;
  private final Map<String, Outgoing> outgoing = new HashMap<>();
  private final Set<Link> incoming = new HashSet<>();
  private long calls;
  private boolean closed;

  public PeerLinks(Env env, Map<String, String> addresses) {
    this.env = env;
    this.addresses = addresses;
  }

  public void listen(Handler handler) {
    env.network().listen(Plane.CONSENSUS, link -> new Incoming(link, handler));
  }

  /** Completes on the loop. */
  public <T> CompletableFuture<T> call(String peer, Request request, Function<Decoder, T> reader) {
    String address = addresses.get(peer);
    if (closed || address == null) {
      return CompletableFuture.failedFuture(new IOException("no way to reach " + peer));
    }
    var out = new Encoder().u8(FORMAT).varint(++calls);
    request.encode(out);
    return outgoing
        .computeIfAbsent(peer, _ -> new Outgoing(peer, address))
        .send(calls, out.toBytes())
        .thenApply(reader);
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
    private final Map<Long, CompletableFuture<Decoder>> waiting = new LinkedHashMap<>();
    private long heardNanos;

    Outgoing(String peer, String address) {
      this.peer = peer;
      this.link = env.network().connect(address, Plane.CONSENSUS, this);
    }

    CompletableFuture<Decoder> send(long id, byte[] frame) {
      if (waiting.isEmpty()) {
        heardNanos = env.clock().nanos();
      }
      var answer = new CompletableFuture<Decoder>();
      waiting.put(id, answer);
      link.send(frame);
      return answer;
    }

    @Override
    public void onFrame(byte[] frame) {
      Decoder.require(
          link.peerMayBe(Role.ORIGIN) && link.peerMayBeNamed(peer),
          "its credentials are for another node");
      heardNanos = env.clock().nanos();
      var in = new Decoder(frame).format("consensus message", FORMAT);
      long id = in.varint();
      String failure = in.optional(Decoder::string);
      var answer = waiting.remove(id);
      if (answer != null && failure != null) {
        answer.completeExceptionally(new IOException(failure));
      } else if (answer != null) {
        answer.complete(in);
      }
    }

    @Override
    public void onClose(String reason) {
      outgoing.remove(peer, this);
      var failure = new IOException(reason);
      List.copyOf(waiting.values()).forEach(answer -> answer.completeExceptionally(failure));
    }

    void drop(String reason) {
      link.close();
      onClose(reason);
    }
  }

  private final class Incoming implements Link.Receiver {
    private final Link link;
    private final Handler handler;

    Incoming(Link link, Handler handler) {
      this.link = link;
      this.handler = handler;
      incoming.add(link);
    }

    @Override
    public void onFrame(byte[] frame) {
      Decoder.require(link.peerMayBe(Role.ORIGIN), "the peer is not an origin");
      Decoder.require(!closed, "shutting down");
      var in = new Decoder(frame).format("consensus message", FORMAT);
      long id = in.varint();
      answer(Request.decode(in))
          .whenCompleteAsync(
              (answer, failure) -> {
                var out = new Encoder().u8(FORMAT).varint(id);
                out.optional(failure, (cause, to) -> to.string(Failures.describe(cause)));
                if (failure == null) {
                  answer.accept(out);
                }
                link.send(out.toBytes());
              },
              env.loop());
    }

    private CompletableFuture<Consumer<Encoder>> answer(Request request) {
      return link.isGuest() && !request.isForGuests()
          ? CompletableFuture.failedFuture(new IOException("it is not a member of this cluster"))
          : handler.handle(request);
    }

    @Override
    public void onClose(String reason) {
      incoming.remove(link);
    }
  }
}
