package io.tidemark.publish.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.origin.control.Builder;
import io.tidemark.publish.build.Share;
import io.tidemark.publish.work.Job;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;

/** The origin's end of one table server's {@link Share}. Safe on any thread. */
record RemoteShare(RemoteBuilders servers, Builder builder, String name) {
  Groups groups() {
    return builder.groups();
  }

  Node node() {
    return builder.server();
  }

  /** Sends a message, and gives what answers it, up to its end. */
  <R> void call(BuildWire.Message message, Job job, Consumer<R> results) {
    String where = "the table server " + node().name();
    try (var lines =
        new BufferedReader(
            new InputStreamReader(
                servers.call(node(), BuildWire.write(message), message instanceof BuildWire.Run),
                UTF_8))) {
      for (String line; (line = lines.readLine()) != null; ) {
        BuildWire.Event<R> event = BuildWire.read(line, message);
        if (event.failure() != null) {
          throw event.failure().at(where);
        } else if (event.last()) {
          // To its end, so that the connection serves again.
          lines.transferTo(Writer.nullWriter());
          return;
        }
        Optional.ofNullable(event.result()).ifPresent(results);
        Optional.ofNullable(event.progress())
            .ifPresent(progress -> job.report(progress.step(), progress.share()));
      }
      throw new EOFException("the connection ended");
    } catch (IOException | JacksonException e) {
      throw BuildWire.Failure.of(e).at(where);
    }
  }

  void tell(BuildWire.Message message) {
    call(message, new Job(), _ -> {});
  }
}
