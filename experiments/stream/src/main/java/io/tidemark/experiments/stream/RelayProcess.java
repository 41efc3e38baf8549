package io.tidemark.experiments.stream;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Node;
import io.tidemark.core.io.Env;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
import io.tidemark.net.Urgency;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;

/** One relay of a trial. For each byte on its input it prints its {@link MessageCounts}. */
final class RelayProcess {
  private RelayProcess() {}

  static void main(String[] arguments) throws IOException {
    Urgency.demoteCompiler();
    Plan plan = Plan.parse(arguments);
    Node self = plan.relay(plan.index);
    Transport transport = plan.transport(self.address());
    var disk = new FileDisk(plan.dir.resolve(self.name()));
    var bulk = new Bulk(transport.bulkEnv(), disk.folder("chunks"), self, BulkSettings.defaults());
    var counts = new MessageCounts();
    StreamSettings settings = plan.relaySettings();
    for (Plan.Table table : plan.tables()) {
      Env own = transport.tables().open(table.name()).env(transport.streamEnv());
      // The counts are of one thread.
      Env env = table.name().isDefault() ? counts.around(own) : own;
      plan.startRelay(
          env, bulk, disk.folder(table.name().value()), self, plan.directory(), settings);
    }
    while (System.in.read() >= 0) {
      System.out.println(counts.take());
    }
    System.exit(0);
  }
}
