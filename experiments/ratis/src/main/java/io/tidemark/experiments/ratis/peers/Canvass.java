package io.tidemark.experiments.ratis.peers;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.io.Env;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Puts one question to every peer that counts, and fails unless all of them answer. */
public final class Canvass {
  /** Hears how each peer's answer went. */
  interface Listener {
    void onAnswer(String peer, @Nullable Throwable failure);
  }

  private final Env env;
  private final PeerLinks links;
  private final List<String> peers;
  private final Callable<Offer> own;

  /**
   * @param own reads this member's offer, on a worker
   */
  public Canvass(Env env, PeerLinks links, List<String> peers, Callable<Offer> own) {
    this.env = env;
    this.links = links;
    this.peers = peers;
    this.own = own;
  }

  List<String> peers() {
    return peers;
  }

  CompletableFuture<Offer> ownOffer() {
    return env.offload(own);
  }

  /** This member's offer and then its peers', which must all be for the same log. */
  CompletableFuture<List<Offer>> offers(Listener listener) {
    return ownOffer()
        .thenCompose(mine -> {
          var offers = new ArrayList<>(List.of(mine));
          return askAll(
                  new Request.AskStanding(),
                  (peer, in) -> offers.add(checked(peer, Offer.decode(in), offers)),
                  listener)
              .thenApply(_ -> offers);
        });
  }

  private static Offer checked(String peer, Offer offer, List<Offer> others) {
    if (!offer.name().equals(peer)) {
      throw new IllegalStateException("its address belongs to " + offer.name());
    }
    for (Offer other : others) {
      if (offer.logId() != null && other.logId() != null && !offer.logId().equals(other.logId())) {
        throw new IllegalStateException(
            "it holds log %s but %s holds log %s; one is of another cluster, so check its address and its folder"
                .formatted(offer.logId(), other.name(), other.logId()));
      }
    }
    return offer;
  }

  CompletableFuture<Void> askAll(
      Request request, BiFunction<String, Decoder, ?> reader, Listener listener) {
    var answers = new ArrayList<CompletableFuture<?>>();
    for (String peer : peers) {
      answers.add(
          links
              .call(peer, request, in -> reader.apply(peer, in))
              .whenComplete((_, failure) -> listener.onAnswer(peer, failure)));
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
  }
}
