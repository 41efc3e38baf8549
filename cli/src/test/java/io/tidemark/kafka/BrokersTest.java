package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Failures;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.Properties;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class BrokersTest {
  @Test
  void aQuestionOutlastsAThrottleButNotSilence() throws IOException {
    try (var throttling = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var brokers = new Brokers(new Properties())) {
      Thread.startVirtualThread(() -> throttleEveryAnswer(throttling));
      var request = new ApiVersionsRequest.Builder();

      var late = brokers.ask(at(throttling), request, ApiVersionsResponse.class);
      var never = brokers.ask(at(silent), request, ApiVersionsResponse.class);

      assertThatThrownBy(() -> Failures.join(never)).isInstanceOf(RetriableException.class);
      assertThat(Failures.join(late).throttleTimeMs()).isGreaterThan(Brokers.LIMIT_MILLIS);
    }
  }

  private static Node at(ServerSocket listener) {
    return new Node(listener.getLocalPort(), "127.0.0.1", listener.getLocalPort());
  }

  /** The first request is the connection's own, so the question finds it throttled. */
  private static void throttleEveryAnswer(ServerSocket listener) {
    var answer = new ApiVersionsResponseData().setThrottleTimeMs(Brokers.LIMIT_MILLIS + 500);
    answer.apiKeys().add(ApiVersionsResponse.toApiVersion(ApiKeys.API_VERSIONS));
    try (var socket = listener.accept()) {
      var in = new DataInputStream(socket.getInputStream());
      var out = new DataOutputStream(socket.getOutputStream());
      while (true) {
        var header = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
        byte[] body =
            Utils.toArray(MessageUtil.toByteBufferAccessor(answer, header.apiVersion()).buffer());
        out.writeInt(Integer.BYTES + body.length);
        out.writeInt(header.correlationId());
        out.write(body);
      }
    } catch (IOException e) {
      // The test is over.
    }
  }
}
