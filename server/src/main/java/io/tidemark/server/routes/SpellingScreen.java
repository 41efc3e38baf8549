package io.tidemark.server.routes;

import io.tidemark.node.http.ApiException;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.publish.build.TimestampTexts;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Lets the first timestamp's number into a tag only if the table has no text there. */
public record SpellingScreen(Consensus member, TimestampTexts texts) {
  /** The proposal, or its refusal. */
  public Proposal filter(Proposal proposal) {
    if (proposal instanceof Proposal.Save save
        && save.claim() instanceof IdempotencyKey.Offsets claim) {
      for (String tag : claim.notes().timestampNumbers()) {
        if (!member.proofs().hasTimestampNumbers(tag) && hasText(tag)) {
          return new Proposal.Decline(
              claim, Outcome.Refused.secondSpelling("the live table", tag, claim.source()));
        }
      }
    }
    return proposal;
  }

  private boolean hasText(String tag) {
    CompletableFuture<Boolean> search = texts.areIn(tag);
    if (search.state() != Future.State.SUCCESS) {
      throw ApiException.unavailable(
          "this origin is reading how the table spells the timestamps of a tag; send the same write again");
    }
    return search.resultNow();
  }
}
