package io.tidemark.node.http;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.tidemark.net.http.BodyInput;
import io.tidemark.net.http.HttpConnection;
import java.io.IOException;
import java.util.function.LongConsumer;

/**
 * A request's body under its limits. A caller that waits to be asked for it is asked on first use.
 */
final class RequestBody extends BodyInput {
  private static final int DISCARD_BYTES = 64 << 20;

  private final HttpConnection connection;
  private final HttpLimits limits;
  private final RequestMemory memory;
  private final long declaredBytes;
  private boolean awaitsInvitation;
  private long limitBytes = Long.MAX_VALUE;
  private long readBytes;
  private boolean holding;
  private LongConsumer sizeCheck = _ -> {};

  private long deadlineNanos;
  private boolean broken;
  private Runnable admission = () -> {};

  RequestBody(
      HttpConnection connection, HttpRequest head, HttpLimits limits, RequestMemory memory) {
    super(connection, limits.progress());
    this.connection = connection;
    this.limits = limits;
    this.memory = memory;
    this.declaredBytes = HttpUtil.getContentLength(head, -1L);
    this.awaitsInvitation = HttpUtil.is100ContinueExpected(head);
  }

  RequestBody limitedTo(long limit) {
    limitBytes = limit;
    checkSize(declaredBytes, limit);
    return this;
  }

  /** The check runs on each piece that arrives, and throws to refuse the rest. */
  void admitEachPiece(Runnable check) {
    admission = check;
  }

  byte[] readWhole(LongConsumer check) throws IOException {
    sizeCheck = check;
    holding = true;
    deadlineNanos = System.nanoTime() + limits.wholeBody().toNanos();
    return readAllBytes();
  }

  /** Whether reading failed because of the caller or its connection. */
  boolean broken() {
    return broken;
  }

  /** Whether the connection is sure to be at the next request after {@link #discardRest}. */
  boolean canDiscardRest() {
    return finished() || (!broken && !awaitsInvitation && declaredBytes <= DISCARD_BYTES);
  }

  /**
   * Reads on after an early answer: closing with bytes unread resets the connection, and a caller
   * that is still sending would lose the answer.
   */
  boolean discardRest() throws IOException {
    if (!awaitsInvitation && !broken && !finished()) {
      holding = false;
      limitBytes = Long.MAX_VALUE;
      long deadline = System.nanoTime() + limits.progress().toNanos();
      long end = Math.max(declaredBytes, readBytes + DISCARD_BYTES);
      while (read() >= 0 && readBytes <= end && System.nanoTime() < deadline) {
        skipNBytes(available());
      }
    }
    return finished();
  }

  HttpConnection connection() {
    return connection;
  }

  RequestMemory memory() {
    return memory;
  }

  @Override
  protected void beforePiece() throws IOException {
    if (holding) {
      sizeCheck.accept(Math.max(declaredBytes, readBytes));
    }
    broken = true;
    if (awaitsInvitation) {
      awaitsInvitation = false;
      var invitation =
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE);
      connection.write(invitation, limits.progress());
    }
    if (readBytes > 0) {
      Conversation.giveWay();
    }
  }

  @Override
  protected void afterPiece(int bytes) throws IOException {
    if (holding && System.nanoTime() - deadlineNanos > 0) {
      throw new IOException("the body came too slowly");
    }
    admission.run();
    broken = false;
    readBytes += bytes;
    checkSize(readBytes, limitBytes);
    if (holding) {
      memory.hold(bytes);
    }
  }

  static void checkSize(long bytes, long limitBytes) {
    if (bytes > limitBytes) {
      throw new ApiException(
          413,
          "too_large",
          "the body is over the limit of " + limitBytes + " bytes: send less at once");
    }
  }
}
