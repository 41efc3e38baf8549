package io.tidemark.experiments.ratis.peers;

import io.tidemark.core.codec.Decoder;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a member with an empty folder its cluster's log id before it takes part in anything, so
 * that all it then sends and takes is tied to that cluster.
 *
 * <p>It takes the id from a peer that has one, but only if that peer finds this very process at its
 * own address for this member: an origin of another cluster finds another, or none. If no peer has
 * an id, the member whose name sorts first draws it.
 */
public final class Joining {
  private final PeerLinks links;
  private final long process;
  private int attempts;
  private final Supplier<@Nullable UUID> logId;
  private final Function<UUID, CompletableFuture<?>> join;

  /** {@code process} is a random number that tells this process from all others. */
  public Joining(
      PeerLinks links,
      long process,
      Supplier<@Nullable UUID> logId,
      Function<UUID, CompletableFuture<?>> join) {
    this.links = links;
    this.process = process;
    this.logId = logId;
    this.join = join;
  }

  /** Completes once this member, whose offer is the first, has an id. Fails if it must wait. */
  CompletableFuture<?> ensure(List<Offer> offers, Canvass.Listener listener) {
    Offer own = offers.getFirst();
    if (own.logId() != null) {
      return CompletableFuture.completedFuture(null);
    }
    List<Offer> holders = offers.stream().filter(offer -> offer.logId() != null).toList();
    String source =
        (holders.isEmpty()
                ? Collections.min(offers, Comparator.comparing(Offer::name))
                : holders.get(attempts++ % holders.size()))
            .name();
    if (source.equals(own.name())) {
      return join.apply(UUID.randomUUID());
    }
    return links
        .call(source, new Request.AskToJoin(own.name(), process), Decoder::uuid)
        .whenComplete((_, failure) -> listener.onAnswer(source, failure))
        .thenCompose(join::apply);
  }

  /** Gives this member's log id to a peer that asks, or fails. */
  public CompletableFuture<UUID> admit(Request.AskToJoin ask) {
    UUID id = logId.get();
    if (id == null) {
      return CompletableFuture.failedFuture(new IOException("it has yet to form the cluster"));
    }
    return links
        .call(ask.member(), new Request.AskProcess(), Decoder::i64)
        .thenApply(found -> {
          if (found != ask.process()) {
            throw new IllegalStateException(
                "it has another process for %s, so it may belong to another cluster"
                    .formatted(ask.member()));
          }
          return id;
        });
  }
}
