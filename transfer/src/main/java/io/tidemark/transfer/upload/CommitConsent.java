package io.tidemark.transfer.upload;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.transfer.Ticket;
import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The command's word that an origin may commit its build. Closing takes the word back. */
final class CommitConsent implements AutoCloseable {
  /** A killed command's word counts for this long. A slow link gets a second, longer chance. */
  private static final Duration FIRST_TERM = Duration.ofSeconds(3);

  private final Origins origins;
  private final URI builder;
  private final Call call;
  private @Nullable Ticket ticket;

  CommitConsent(Origins origins, URI builder, String upload) {
    this.origins = origins;
    this.builder = builder;
    call =
        Call.post(upload + "/commit")
            .patience(Duration.ofSeconds(5))
            .retryFor(Duration.ofSeconds(10));
  }

  /** Answers the origin's question. It asks again if the commit comes too late, or is overtaken. */
  void give() {
    boolean first = ticket == null;
    close();
    ticket =
        Ticket.forCommit(origins, call, first ? FIRST_TERM : call.retryFor().plus(call.patience()));
    origins.callAt(builder, ticket.on(call));
  }

  @Override
  public void close() {
    Ticket given = ticket;
    ticket = null;
    if (given != null) {
      given.close();
    }
  }
}
