package io.tidemark.server.routes;

import io.tidemark.api.publish.PartitionedBlock;
import io.tidemark.api.publish.Partitions;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.upload.Intake;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Where an upload's rows come in: at an origin, or for a placed table at its servers. */
final class IntakeRoutes {
  /** The longest that a request waits for prints. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private interface Taker {
    void take(Intake intake, int uploader, byte[] bytes) throws IOException;
  }

  private final Function<String, @Nullable Intake> open;
  private final BiConsumer<String, Exception> onFailure;

  /** Both go by an upload's name. {@code onFailure} hears why one cannot go on. */
  IntakeRoutes(Function<String, @Nullable Intake> open, BiConsumer<String, Exception> onFailure) {
    this.open = open;
    this.onFailure = onFailure;
  }

  void register(HttpServer http) {
    http.get("/v1/publish/{upload}/prints", Permission.PUBLISH, this::prints);
    http.post(
        "/v1/publish/{upload}/names",
        Permission.PUBLISH,
        request -> take(request, Intake::addNames));
    http.post(
        "/v1/publish/{upload}/rows", Permission.PUBLISH, request -> take(request, Intake::add));
  }

  static ApiException noSuchUpload() {
    return ApiException.unavailable("this node has no such upload open: start the publish again");
  }

  private Intake intake(Request request) {
    return Optional.ofNullable(open.apply(request.pathParameter("upload")))
        .orElseThrow(IntakeRoutes::noSuchUpload);
  }

  private Response prints(Request request) {
    long from = request.queryLong("from");
    if (from < 0 || from >= Partitions.COUNT) {
      throw ApiException.badRequest("there is no partition " + from);
    }
    return Response.of(Response.BINARY, intake(request).prints((int) from, PATIENCE));
  }

  private Response take(Request request, Taker taker) throws IOException {
    Intake intake = intake(request);
    byte[] slice = request.bytes(PartitionedBlock.MAX_BYTES);
    try {
      taker.take(
          intake, Math.clamp(request.queryLong("uploader", 0), -1, Integer.MAX_VALUE), slice);
    } catch (MalformedException e) {
      throw ApiException.badRequest(
          "these are not rows as this release sends them: " + e.getMessage());
    } catch (IOException | NotAllowedException e) {
      onFailure.accept(request.pathParameter("upload"), e);
      throw Errors.explain(e);
    }
    return Response.json(Map.of());
  }
}
