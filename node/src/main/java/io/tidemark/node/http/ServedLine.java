package io.tidemark.node.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.tidemark.api.write.LineMessage;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.net.MemoryBudget;
import io.tidemark.net.http.WebSockets;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one line on its channel's loop. A call is held to the limits of an HTTP request, and
 * counts against the same memory until its answer has left.
 */
final class ServedLine extends SimpleChannelInboundHandler<WebSocketFrame> {
  private static final Logger LOG = LoggerFactory.getLogger(ServedLine.class);

  /** What a call holds besides its body, so that a flood of empty ones is bounded too. */
  private static final int CALL_BYTES = 1 << 10;

  /** A caller that is sending hears from the node this often, even while no answer is ready. */
  private static final long SIGN_OF_LIFE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A call whose pieces are arriving. */
  private static final class Call {
    final LineMessage.Head head;
    final RequestMemory memory;
    final long sinceNanos = System.nanoTime();

    /** Null once the call is refused, and its other pieces are to be dropped. */
    @Nullable Encoder body;

    Call(LineMessage.Head head, RequestMemory memory, int bytes) {
      this.head = head;
      this.memory = memory;
      this.body = new Encoder(bytes);
    }
  }

  private final Channel channel;
  private final LineService service;
  private final HttpLimits limits;
  private final MemoryBudget budget;
  private final BooleanSupplier admitted;

  /** Made now, as linking it takes a millisecond, and it is first needed in an election. */
  private final Runnable announcement = this::sendNews;

  private CompletableFuture<?> handedOver = CompletableFuture.completedFuture(null);
  private @Nullable Call arriving;
  private long heardNanos = System.nanoTime();
  private long announcedNanos;
  private boolean greeted;

  ServedLine(
      Channel channel,
      LineService service,
      HttpLimits limits,
      MemoryBudget budget,
      BooleanSupplier admitted) {
    this.channel = channel;
    this.service = service;
    this.limits = limits;
    this.budget = budget;
    this.admitted = admitted;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    long nanos = limits.head().toNanos() / 4;
    var watch =
        context
            .executor()
            .scheduleAtFixedRate(this::closeIfStuck, nanos, nanos, TimeUnit.NANOSECONDS);
    channel
        .closeFuture()
        .addListener(_ -> {
          watch.cancel(false);
          if (arriving != null) {
            arriving.memory.release();
          }
        });
  }

  private void closeIfStuck() {
    long now = System.nanoTime();
    if (now - heardNanos > limits.head().toNanos()
        || (arriving != null && now - arriving.sinceNanos > limits.wholeBody().toNanos())) {
      channel.close();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (!channel.isActive() || !admitted.getAsBoolean()) {
      channel.close();
      return;
    }
    heardNanos = System.nanoTime();
    if (!greeted || heardNanos - announcedNanos > SIGN_OF_LIFE_NANOS) {
      greeted = true;
      sendStanding();
    }
    switch (frame) {
      case BinaryWebSocketFrame _, ContinuationWebSocketFrame _ ->
          receive(ByteBufUtil.getBytes(frame.content()), frame.isFinalFragment());
      case PingWebSocketFrame _ ->
          channel.writeAndFlush(new PongWebSocketFrame(frame.content().retain()));
      case PongWebSocketFrame _ -> {}
      default -> channel.close();
    }
  }

  private void receive(byte[] piece, boolean last) {
    var in = new Decoder(piece);
    boolean first = arriving == null;
    Call call =
        arriving != null
            ? arriving
            : new Call(LineMessage.Head.decode(in), new RequestMemory(budget), piece.length);
    arriving = last ? null : call;
    Encoder body = call.body;
    if (body == null) {
      return;
    }
    int bytes = piece.length - in.offset();
    try {
      RequestBody.checkSize((long) body.length() + bytes, service.bodyBytes(call.head));
      call.memory.hold(bytes + (first ? CALL_BYTES : 0));
    } catch (ApiException refusal) {
      call.body = null;
      call.memory.release();
      answer(call, refusal.toResponse());
      return;
    }
    body.raw(piece, in.offset(), bytes);
    if (!last) {
      return;
    }
    // Parsing a large body here would hold up the loop's other connections.
    if (first && handedOver.isDone()) {
      handOver(call);
    } else {
      handedOver =
          handedOver.whenCompleteAsync((_, _) -> handOver(call), Thread::startVirtualThread);
    }
  }

  private void handOver(Call call) {
    byte[] body = Objects.requireNonNull(call.body).toBytes();
    call.body = null;
    CompletableFuture<Response> response;
    try {
      response = service.answer(call.head, body, call.memory::hold);
    } catch (RuntimeException | StackOverflowError e) {
      response = CompletableFuture.failedFuture(e);
    }
    response.whenComplete((given, failure) -> {
      if (!onLoop(
          () ->
              answer(
                  call,
                  failure == null
                      ? given
                      : Conversation.explain(failure, false).toResponse(call.head.path())))) {
        call.memory.release();
      }
    });
  }

  private void answer(Call call, Response response) {
    var answer = new LineMessage.Answer(call.head.id(), response.status(), response.bytes());
    WebSockets.send(channel, answer.toBytes()).addListener(_ -> call.memory.release());
  }

  /** Safe on any thread. */
  void announce() {
    onLoop(announcement);
  }

  private void sendNews() {
    if (greeted && channel.isWritable()) {
      sendStanding();
    }
  }

  private void sendStanding() {
    announcedNanos = System.nanoTime();
    LineMessage.Standing now = service.standing();
    WebSockets.send(channel, now.toBytes());
  }

  /** Returns false if the server has closed. */
  private boolean onLoop(Runnable task) {
    try {
      channel.eventLoop().execute(task);
      return true;
    } catch (RejectedExecutionException closed) {
      return false;
    }
  }

  /** A caller that reads no answers is not read either, and is soon closed for its silence. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("a line ended: {}", cause.toString());
    channel.close();
  }
}
