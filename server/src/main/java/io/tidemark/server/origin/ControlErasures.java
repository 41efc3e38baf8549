package io.tidemark.server.origin;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.Erasures;
import io.tidemark.publish.erasure.ErasureLedger;
import java.util.concurrent.CompletableFuture;

/** The control state's erasures, for publishing. */
record ControlErasures(ControlState control, CommandSender proposer) implements ErasureLedger {
  @Override
  public Erasures state() {
    return control.control().erasures();
  }

  @Override
  public CompletableFuture<?> list(Transfer list, long keys) {
    return proposer.propose(new Command.ListErasures(list, keys));
  }

  @Override
  public CompletableFuture<?> relist(Transfer list, long keys) {
    return proposer.propose(new Command.ListErasures(list, keys, true));
  }
}
