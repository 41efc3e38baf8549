package io.tidemark.node.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.tidemark.net.http.Body;
import io.tidemark.net.http.BodyOutput;
import io.tidemark.net.http.HttpConnection;
import java.io.IOException;
import java.time.Duration;

/** Puts one answer on a connection. */
final class Responder {
  static final int WHOLE_BYTES = 256 << 10;
  static final String LENGTH = "Content-Length";

  /** What a streamed answer is taken to hold: the pieces on their way, and a chunk of rows. */
  static final int STREAM_BYTES = 4 << 20;

  private final HttpConnection connection;
  private final RequestMemory memory;
  private final Duration patience;
  private final HttpVersion version;
  private boolean begun;

  Responder(
      HttpConnection connection, RequestMemory memory, Duration patience, HttpVersion version) {
    this.memory = memory;
    this.connection = connection;
    this.patience = patience;
    this.version = version;
  }

  /** Whether anything has been sent, after which no error can take the answer's place. */
  boolean begun() {
    return begun;
  }

  /**
   * Returns whether the connection may carry another request.
   *
   * @param admission runs before each piece of a long or streamed answer, and throws to withhold
   *     the rest
   */
  boolean send(Response response, boolean mayKeepAlive, Runnable admission) throws Exception {
    boolean keepAlive = mayKeepAlive && !"close".equals(response.headers().get("Connection"));
    var status = HttpResponseStatus.valueOf(response.status());
    Body stream = response.stream();
    if (stream == null && response.bytes().length <= WHOLE_BYTES) {
      var content = Unpooled.wrappedBuffer(response.bytes());
      begin(new DefaultFullHttpResponse(version, status, content), response, keepAlive);
      return keepAlive;
    }
    boolean reusable = keepAlive && version.equals(HttpVersion.HTTP_1_1);
    var out =
        new BodyOutput(connection, patience) {
          @Override
          protected void beforePiece() throws IOException {
            admission.run();
            if (!begun) {
              if (stream != null && !response.headers().containsKey(LENGTH)) {
                // A stream may own a resource, so it is refused from inside.
                memory.holdAnswer(STREAM_BYTES);
              }
              begin(new DefaultHttpResponse(version, status), response, reusable);
            }
            Conversation.giveWay();
          }
        };
    if (stream == null) {
      out.write(response.bytes());
    } else {
      stream.writeTo(out);
    }
    out.finish();
    return reusable;
  }

  private void begin(HttpResponse head, Response response, boolean keepAlive) throws IOException {
    head.headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set("x-content-type-options", "nosniff");
    response.headers().forEach(head.headers()::set);
    if (response.stream() == null) {
      HttpUtil.setContentLength(head, response.bytes().length);
    } else if (version.equals(HttpVersion.HTTP_1_1) && !response.headers().containsKey(LENGTH)) {
      HttpUtil.setTransferEncodingChunked(head, true);
    }
    HttpUtil.setKeepAlive(head, keepAlive);
    begun = true;
    connection.write(head, patience);
  }
}
