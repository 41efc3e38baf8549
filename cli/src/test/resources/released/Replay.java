import module java.base;

import io.tidemark.consensus.journal.Journal;
import io.tidemark.consensus.raft.Settings;
import io.tidemark.consensus.raft.Stored;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.Tick;
import io.tidemark.net.FileDisk;
import io.tidemark.origin.control.Absences;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.ledger.Entry;
import io.tidemark.origin.ledger.Ledger;
import io.tidemark.origin.ledger.Proposal;

/**
 * Runs on the classes of release 0.3.0: {@code Replay.java JOURNAL MEMBERS CHAIN OUT}.
 *
 * <p>It replays a journal, checks that this ends in the chain which the running cluster stated, and
 * adds the kinds of entry that take a fault or a large fleet to bring about. It writes the
 * snapshot before, the entries, their batches and the snapshot after.
 */
final class Replay implements Ledger.Output {
  private static final HexFormat HEX = HexFormat.of();

  private final ControlState control = new ControlState();
  private final List<String> entries = new ArrayList<>();
  private final List<String> batches = new ArrayList<>();
  private Ledger ledger;

  void main(String[] args) throws IOException {
    int members = Integer.parseInt(args[1]);
    var names = List.of("origin-1", "origin-2", "origin-3").subList(0, members);
    var settings = new Settings("origin-1", names, Set.of(), Settings.SNAPSHOT_BYTES);
    Stored stored = Journal.open(new FileDisk(Path.of(args[0])), settings, 0).stored();
    Path out = Files.createDirectories(Path.of(args[3]));
    ledger = new Ledger(members, control, this);
    byte[] before = stored.snapshot().state().toBytes();
    if (before.length > 0) {
      ledger.restore(before);
      Files.write(out.resolve("before"), before);
    }
    long index = stored.base().index();
    for (var entry : stored.entries()) {
      if (++index > stored.snapshot().last().index() && entry.bytes().length > 0) {
        apply(index, entry.bytes());
      }
    }
    if (Long.parseUnsignedLong(args[2], 16) != ledger.chain()) {
      throw new IllegalStateException(ledger.chain() + " is not the cluster's chain " + args[2]);
    }
    if (members > 1) {
      addRareKinds();
    }
    Files.write(out.resolve("entries"), entries);
    Files.write(out.resolve("batches"), batches);
    Files.write(out.resolve("after"), ledger.snapshot());
  }

  private void addRareKinds() {
    long rolling = control.control().rollingVersion();
    var versions = control.control().history();
    Transfer old = versions.get(rolling).orElseThrow().snapshot();
    Transfer delta = versions.all().stream().flatMap(v -> v.deltas().stream()).findFirst().orElseThrow();
    var fresh = new Transfer(old.manifest(), old.base(), ledger.head(), old.bytes());
    add(new Proposal.OnlyErasures(0, 0));
    Stream.of(
            new Command.Barrier(),
            new Command.OpenTicket("slow", ledger.wallMillis(), 15_000),
            new Command.RenewTicket("slow", 30_000),
            new Command.AddSnapshot(rolling, fresh),
            new Command.ReplaceSnapshot(rolling, fresh),
            new Command.DropDelta(delta.manifest()),
            new Command.Stage(rolling, 0, 10),
            new Command.NoteAbsences(rolling, new Absences(1, List.of("bidder-2")), "hosts left"),
            new Command.Halt(rolling, "a canary has vetoed it"),
            new Command.Sweep(0, 1000))
        .forEach(command -> add(new Proposal.Command(command.toBytes())));
  }

  private void add(Proposal proposal) {
    var bytes = new Encoder();
    new Entry(null, ledger.wallMillis(), 10_000, List.of(proposal)).encode(bytes);
    apply(ledger.index() + 1, bytes.toBytes());
  }

  private void apply(long index, byte[] entry) {
    entries.add(index + " " + HEX.formatHex(entry));
    ledger.apply(index, Decoder.whole(entry, Entry::decode));
  }

  @Override
  public void batch(Batch batch) {
    batches.add(batch.through() + " " + batch.savedAtMillis() + " " + batch.chain());
  }

  @Override
  public void tick(Proposal.Beat beat, Tick tick) {}

  @Override
  public void agreed(StateDigest digest) {}
}
