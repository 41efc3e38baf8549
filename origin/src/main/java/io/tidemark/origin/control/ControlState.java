package io.tidemark.origin.control;

import io.tidemark.api.seed.CapturedState;
import io.tidemark.core.Catalog;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Features;
import io.tidemark.core.Point;
import io.tidemark.core.Restriction;
import io.tidemark.core.TablePolicy;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.codec.MissingFeatureException;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.origin.ledger.ReplicatedState;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Control} state as Raft replicates it, and the catalog that follows from it. */
public final class ControlState implements ReplicatedState {
  private static final Logger LOG = LoggerFactory.getLogger(ControlState.class);
  private static final int FORMAT = 4;

  /**
   * The state at one point of the Raft log.
   *
   * @param commands how many have been applied, refused ones included. A new epoch counts as one
   * @param catalog null before the first command
   */
  public record Applied(
      long commands, Control control, Tickets tickets, Tenures tenures, @Nullable Catalog catalog) {
    private Applied with(Control next) {
      return new Applied(commands, next, tickets, tenures, catalog);
    }

    private void write(FieldWriter out) {
      out.uint(1, commands).message(2, control::write).message(3, tickets::write);
      out.message(4, tenures::write).optionalBytes(5, catalog == null ? null : catalog.toBytes());
    }

    private static Applied read(FieldReader in) {
      return new Applied(
          in.uint(1),
          in.message(2, Control::read),
          in.message(3, Tickets::read),
          in.message(4, Tenures::read),
          in.has(5) ? Catalog.fromBytes(in.bytes(5)) : null);
    }

    /** As releases up to 0.3.0 stored it. */
    private static Applied decode(Decoder in, int format) {
      return new Applied(
          in.varint(),
          Control.decode(in, format),
          format < 3 ? Tickets.NONE : Tickets.decode(in),
          format < 3 ? Tenures.NONE : Tenures.decode(in),
          in.optional(bytes -> Catalog.fromBytes(bytes.bytes())));
    }
  }

  /**
   * What became of a command.
   *
   * @param refusal the code of its refusal; empty if it was allowed
   */
  record Answer(long head, String refusal, String message) {
    byte[] toBytes() {
      return FieldWriter.toBytes(out -> out.uint(1, head).string(2, refusal).string(3, message));
    }

    static Answer fromBytes(byte[] bytes) {
      var in = FieldReader.of(bytes);
      return new Answer(in.uint(1), in.string(2), in.string(3));
    }
  }

  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Departures departures = new Departures();
  private volatile Applied applied =
      new Applied(0, Control.EMPTY, Tickets.NONE, Tenures.NONE, null);

  /** Safe on any thread. */
  public Applied applied() {
    return applied;
  }

  /** Safe on any thread. */
  public Control control() {
    return applied.control();
  }

  Departures departures() {
    return departures;
  }

  /** The listener runs after each command, on Raft's thread, and must not block. */
  public void listen(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public byte[] apply(byte[] command, Context context) {
    Applied before = applied;
    long commands = before.commands() + 1;
    Control control = before.control();
    Tickets tickets = before.tickets();
    List<String> features = features();
    TablePolicy policy = policy();
    var answer = new Answer(context.head(), "", "");
    try {
      Command read = Command.fromBytes(command);
      Tickets next = tickets.apply(read, control.history(), context.wallMillis());
      control = control.apply(read, context);
      tickets = next;
      if (read instanceof Command.EnableFeature(String name)) {
        features = enabling(name, context.head());
      } else if (read instanceof Command.Announce announced) {
        policy = announced.policy().with(policy.restrictions());
      } else if ((read instanceof Command.Ticketed order ? order.command() : read)
          instanceof Command.Restrict change) {
        policy = policy.with(change.applyTo(policy.restrictions()));
        logChanges(restrictions(), policy.restrictions(), context.head());
      } else if (read instanceof Command.Enrol enrol) {
        departures.note(enrol, before.control().roster());
      }
    } catch (MissingFeatureException e) {
      throw e;
    } catch (NotAllowedException e) {
      answer = new Answer(context.head(), e.code(), String.valueOf(e.getMessage()));
    } catch (MalformedException e) {
      answer = new Answer(context.head(), "malformed", String.valueOf(e.getMessage()));
    }
    if (features.contains(Features.RELEASE_5)) {
      control = control.remembering(context);
    }
    Catalog catalog = before.catalog();
    // Each new revision travels to the whole fleet, so one is made only when the content differs.
    if (catalog == null
        || !features.equals(catalog.features())
        || !policy.equals(catalog.policy())
        || (!control.equals(before.control())
            && !control
                .catalog(context.logId(), catalog.revision(), catalog.history())
                .with(features, policy)
                .equals(catalog))) {
      catalog =
          control.catalog(context.logId(), commands, context.history()).with(features, policy);
    }
    logChanges(before.control(), control, context.head());
    boolean notesCuts = features.contains(Features.RELEASE_5_1);
    Tenures tenures = before.tenures().apply(before.control(), control, context.head(), notesCuts);
    publish(new Applied(commands, control, tickets, tenures, catalog));
    return answer.toBytes();
  }

  private List<String> enabling(String feature, long head) {
    if (features().contains(feature)) {
      return features();
    }
    Features.require(List.of(feature));
    LOG.info("feature {}: disabled -> enabled at position {}", feature, head);
    return Stream.concat(features().stream(), Stream.of(feature)).toList();
  }

  /** Safe on any thread. */
  @Override
  public List<String> features() {
    Catalog catalog = applied.catalog();
    return catalog == null ? List.of() : catalog.features();
  }

  /** As the fleet has been told. Safe on any thread. */
  public TablePolicy policy() {
    Catalog catalog = applied.catalog();
    return catalog == null ? TablePolicy.DEFAULT : catalog.policy();
  }

  /** Safe on any thread. */
  @Override
  public List<Restriction> restrictions() {
    return policy().restrictions();
  }

  /** The fleet must know of an epoch before it is sent any batch or tick of it. */
  @Override
  public void epochBegan(EpochHistory history) {
    Applied now = applied;
    if (now.catalog() != null) {
      long commands = now.commands() + 1;
      Catalog catalog =
          now.control()
              .catalog(now.catalog().logId(), commands, history)
              .with(features(), policy());
      publish(new Applied(commands, now.control(), now.tickets(), now.tenures(), catalog));
    }
  }

  @Override
  public Point catalogPoint() {
    return catalogHistory().head();
  }

  /** Safe on any thread. */
  EpochHistory catalogHistory() {
    Catalog catalog = applied.catalog();
    return catalog == null ? EpochHistory.NONE : catalog.history();
  }

  @Override
  public void downtimeCounted(Context context) {
    Applied now = applied;
    if (features().contains(Features.RELEASE_5)) {
      applied = now.with(now.control().remembering(context));
    }
  }

  @Override
  public boolean doubtsTime() {
    return control().past().doubts().isOpen();
  }

  @Override
  public void timeDoubted(boolean inDoubt, Context context) {
    Applied now = applied;
    if (features().contains(Features.RELEASE_5_1)) {
      Past past = now.control().past();
      Past next =
          inDoubt
              ? past.doubted(context.head(), context.unixMillis())
              : past.sure(context.head(), context.unixMillis());
      applied = now.with(now.control().with(next));
    }
  }

  /** No listener is told: this happens with every batch of erasures, and none waits for it. */
  @Override
  public void erased(long after, Context context) {
    Applied now = applied;
    Erasures next = now.control().erasures().logged(after, context.head(), context.wallMillis());
    applied = now.with(now.control().with(next));
  }

  @Override
  public @Nullable Long lastErasure() {
    Erasures erasures = control().erasures();
    return erasures.any() ? erasures.last() : null;
  }

  @Override
  public List<OpenTicket> openTickets(long nowMillis) {
    return applied.tickets().all().stream()
        .filter(ticket -> !ticket.ended() && nowMillis < ticket.untilMillis())
        .map(ticket ->
            new OpenTicket(
                ticket.name(),
                ticket.untilMillis(),
                new Command.EndTicket(ticket.name()).toBytes()))
        .toList();
  }

  @Override
  public boolean takesCut(byte[] command) {
    return unticketed(command) instanceof Command.TakeHold hold && hold.kind() == Hold.Kind.CUT;
  }

  @Override
  public boolean commitsCopy(byte[] command) {
    return unticketed(command) instanceof Command.Commit(var _, Premises premises)
        && premises != null
        && premises.followed() != null;
  }

  private static Command unticketed(byte[] command) {
    Command read = Command.fromBytes(command);
    return read instanceof Command.Ticketed order ? order.command() : read;
  }

  @Override
  public boolean isTicketOpen(String ticket, long nowMillis) {
    return applied.tickets().isOpen(ticket, nowMillis);
  }

  @Override
  public boolean hasVersions() {
    return !control().history().all().isEmpty();
  }

  @Override
  public List<Stamped> versions() {
    VersionHistory history = control().history();
    return history.all().stream().map(version -> stamped(version.number(), history)).toList();
  }

  @Override
  public long liveVersion() {
    return control().history().live().map(Published::number).orElse(CapturedState.NO_VERSION);
  }

  @Override
  public @Nullable Long liveAgeMillis(long nowMillis) {
    VersionHistory history = control().history();
    return history
        .live()
        .map(live -> history.ageMillis(history.wholeBuildBehind(live), nowMillis))
        .orElse(null);
  }

  @Override
  public long liveBuild() {
    VersionHistory history = control().history();
    return history.live().map(live -> history.buildBehind(live.number())).orElse(Long.MAX_VALUE);
  }

  private static Stamped stamped(long version, VersionHistory history) {
    long build = history.buildBehind(version);
    Basis basis = history.get(build).map(known -> known.terms().basis()).orElse(null);
    String id = history.get(version).orElseThrow().terms().id();
    return new Stamped(version, build, basis == null ? null : basis.offsets(), basis == null, id);
  }

  private static void logChanges(List<Restriction> before, List<Restriction> after, long head) {
    before.stream()
        .filter(old -> !after.contains(old))
        .forEach(old -> LOG.info("lifted at position {}: {}", head, old.describe()));
    after.stream()
        .filter(next -> !before.contains(next))
        .forEach(next -> LOG.info("from position {}, {}", head, next.describe()));
  }

  private static void logChanges(Control before, Control after, long head) {
    for (Published version :
        after.releases().equals(before.releases()) ? List.<Published>of() : after.history().all()) {
      String from =
          before.history().get(version.number()).map(old -> old.status().word()).orElse("new");
      if (!from.equals(version.status().word())) {
        LOG.info(
            "version {}: {} -> {} at position {} {}",
            version.number(),
            from,
            version.status().word(),
            head,
            version.note());
      }
    }
  }

  private void publish(Applied next) {
    applied = next;
    listeners.forEach(Runnable::run);
  }

  @Override
  public byte[] snapshot() {
    return FieldWriter.toBytes(FORMAT, applied::write);
  }

  @Override
  public void restore(byte[] snapshot) {
    Applied read =
        Decoder.whole(
            snapshot,
            in -> {
              int format = in.format("control state", 1, FORMAT);
              return format == FORMAT ? Applied.read(in.fields()) : Applied.decode(in, format);
            });
    departures.missSome();
    Catalog stored = read.catalog();
    Control control = read.control().restored(stored);
    // An earlier release's catalog lacks fields, which a member that replays its commands has.
    Catalog catalog =
        stored == null
            ? null
            : control
                .catalog(stored.logId(), stored.revision(), stored.history())
                .with(stored.features(), stored.policy());
    publish(new Applied(read.commands(), control, read.tickets(), read.tenures(), catalog));
  }

  @Override
  public long logAfter() {
    return control().logAfter();
  }

  @Override
  public long replaysAfter() {
    return control().history().inService().stream()
        .map(Published::snapshot)
        .mapToLong(snapshot -> snapshot == null ? logAfter() : snapshot.position())
        .min()
        .orElse(logAfter());
  }
}
