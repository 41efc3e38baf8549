package io.tidemark.node.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.tidemark.net.MemoryBudget;
import io.tidemark.net.http.HttpConnection;
import java.net.ProtocolException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one connection's requests in turn, on a virtual thread. */
record Conversation(
    HttpConnection connection, HttpLimits limits, MemoryBudget budget, Handler handler)
    implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Conversation.class);

  /** What becomes of the connection after a request. */
  private enum Next {
    SERVE,
    CLOSE,
    LEAVE_OPEN
  }

  @Override
  public void run() {
    Next next = Next.CLOSE;
    try {
      while ((next = serveOne()) == Next.SERVE) {
        Conversation.giveWay();
      }
      connection.flush(limits.progress());
    } catch (Exception e) {
      LOG.debug("an HTTP connection ended: {}", e.toString());
    } finally {
      if (next != Next.LEAVE_OPEN) {
        connection.close();
      }
    }
  }

  /**
   * Virtual threads are not preempted: one with a fast caller would keep others off its carrier.
   */
  @SuppressWarnings("ThreadPriorityCheck")
  static void giveWay() {
    Thread.yield();
  }

  private Next serveOne() throws Exception {
    var memory = new RequestMemory(budget);
    HttpRequest head;
    try {
      head = (HttpRequest) connection.readHead(limits.head());
    } catch (ProtocolException e) {
      var error = ApiException.badRequest("this is not valid HTTP, or its head is too large");
      new Responder(connection, memory, limits.progress(), HttpVersion.HTTP_1_1)
          .send(error.toResponse(), false, () -> {});
      return Next.CLOSE;
    }

    var body = new RequestBody(connection, head, limits, memory);
    var responder = new Responder(connection, memory, limits.progress(), head.protocolVersion());
    boolean reusable;
    try {
      var request = new Request(head, body, connection.channel()::isActive);
      Response response = handler.handle(request);
      if (response.status() == Response.SWITCHED.status()) {
        return Next.LEAVE_OPEN;
      }
      // Another request may have had its effect by now, so its handler asks for the memory first.
      if (response.stream() == null && head.method().equals(HttpMethod.GET)) {
        memory.holdAnswer(response.bytes().length);
      }
      reusable =
          responder.send(
              response,
              HttpUtil.isKeepAlive(head) && body.canDiscardRest(),
              request::requireAdmitted);
      connection.flush(limits.progress());
    } catch (Exception | StackOverflowError e) {
      if (responder.begun()) {
        // A caller that hangs up is no news, and a crowd of them would flood the log.
        if (connection.channel().isActive()) {
          LOG.info("an answer was cut short: {}", e.toString());
        }
        return Next.CLOSE;
      }
      Response error = explain(e, body.broken()).toResponse(head.uri());
      reusable =
          responder.send(error, HttpUtil.isKeepAlive(head) && body.canDiscardRest(), () -> {});
    } finally {
      memory.release();
    }
    return body.discardRest() && reusable ? Next.SERVE : Next.CLOSE;
  }

  static ApiException explain(Throwable failure, boolean bodyBroke) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof ApiException error) {
        return error;
      }
    }
    if (bodyBroke) {
      return new ApiException(408, "body_cut_off", "the body did not arrive whole: send it again");
    }
    ApiException error = ApiException.of(failure);
    if (error.status() == 500) {
      LOG.error("a request failed", failure);
    }
    return error;
  }
}
