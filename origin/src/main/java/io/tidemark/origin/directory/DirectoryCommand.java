package io.tidemark.origin.directory;

import io.tidemark.api.erasure.LastErasure;
import io.tidemark.core.TableName;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.origin.ledger.Proposal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What an entry of the {@link TableDirectory} holds. Each is safe to apply twice. */
public sealed interface DirectoryCommand {
  /**
   * {@code id} is random, and tells a retry from another request for the same name. {@code placed}
   * needs {@link io.tidemark.core.Features#RELEASE_5}.
   */
  record Create(
      UUID id,
      TableName name,
      boolean builds,
      boolean awaitsRestore,
      RateLimits limits,
      boolean placed)
      implements DirectoryCommand {
    /** Of a table that the origins hold. */
    public Create(
        UUID id, TableName name, boolean builds, boolean awaitsRestore, RateLimits limits) {
      this(id, name, builds, awaitsRestore, limits, false);
    }
  }

  /** It names the log, so that a late copy spares the next table of that name. */
  record Drop(UUID logId, @Nullable LastErasure erasure) implements DirectoryCommand {
    /** Of a table that has no erasure. */
    public Drop(UUID logId) {
      this(logId, null);
    }
  }

  /** Adds the drops that a backup records. Needs {@link io.tidemark.core.Features#STRICT_RULES}. */
  record RestoreDrops(List<UUID> logs, List<TableName> names, List<LastErasure> erasures)
      implements DirectoryCommand {}

  /** Sets a table's {@link RateLimits}. One that is null stays as it is. */
  record Limit(long number, @Nullable Long table, @Nullable Long writer)
      implements DirectoryCommand {}

  /**
   * A command that is refused from that time on, or once its ticket has ended. The tickets are the
   * default table's, whose entries are applied apart from these, so the end is repeated here. Both
   * need {@link io.tidemark.core.Features#STRICT_RULES}.
   */
  record Ticketed(UUID ticket, long untilMillis, DirectoryCommand command)
      implements DirectoryCommand {}

  record EndTicket(UUID ticket) implements DirectoryCommand {}

  /**
   * One member's tick for every table at once.
   *
   * @param digests by table number. A table that is missing has those that the member last stated
   */
  record Beat(Proposal.Beat beat, Map<Long, List<StateDigest>> digests)
      implements DirectoryCommand {}

  default Proposal toProposal() {
    return new Proposal.Command(FieldWriter.toBytes(this::write));
  }

  static DirectoryCommand of(Proposal proposal) {
    return readOne(FieldReader.of(((Proposal.Command) proposal).bytes()));
  }

  private static DirectoryCommand readOne(FieldReader in) {
    return in.oneOf("command about tables", DirectoryCommand::read);
  }

  private void write(FieldWriter out) {
    switch (this) {
      case Create c ->
          out.message(
              1,
              to -> {
                to.uuid(1, c.id).string(2, c.name.value()).bool(3, c.builds);
                to.bool(4, c.awaitsRestore).message(5, c.limits::write).bool(6, c.placed);
              });
      case Drop c ->
          out.message(2, to -> to.uuid(1, c.logId).message(2, c.erasure, LastErasure::write));
      case RestoreDrops c ->
          out.message(
              5,
              to ->
                  to.values(1, c.logs, (id, bytes) -> bytes.uuid(id))
                      .strings(2, c.names.stream().map(TableName::value).toList())
                      .messages(3, c.erasures, LastErasure::write));
      case Limit c ->
          out.message(
              3, to -> to.uint(1, c.number).optionalUint(2, c.table).optionalUint(3, c.writer));
      case Ticketed c ->
          out.message(
              6, to -> to.uuid(1, c.ticket).uint(2, c.untilMillis).message(3, c.command::write));
      case EndTicket c -> out.message(7, to -> to.uuid(1, c.ticket));
      case Beat c ->
          out.message(
              4,
              to ->
                  to.message(1, c.beat::write)
                      .messages(2, c.digests.entrySet(), DirectoryCommand::writeDigests));
    }
  }

  private static void writeDigests(Map.Entry<Long, List<StateDigest>> table, FieldWriter out) {
    out.uint(1, table.getKey()).messages(2, table.getValue(), StateDigest::write);
  }

  private static @Nullable DirectoryCommand read(int kind, FieldReader in) {
    return switch (kind) {
      case 1 ->
          new Create(
              in.uuid(1),
              TableName.read(in.string(2)),
              in.bool(3),
              in.bool(4),
              in.message(5, RateLimits::read),
              in.bool(6));
      case 2 -> new Drop(in.uuid(1), in.optionalMessage(2, LastErasure::read));
      case 3 -> new Limit(in.uint(1), in.optionalUint(2), in.optionalUint(3));
      case 4 -> {
        var digests = new TreeMap<Long, List<StateDigest>>();
        in.forEach(2, table -> digests.put(table.uint(1), table.messages(2, StateDigest::read)));
        yield new Beat((Proposal.Beat) in.message(1, Proposal::read), digests);
      }
      case 5 ->
          new RestoreDrops(
              in.values(1, Decoder::uuid),
              in.strings(2).stream().map(TableName::read).toList(),
              in.messages(3, LastErasure::read));
      case 6 -> new Ticketed(in.uuid(1), in.uint(2), in.message(3, DirectoryCommand::readOne));
      case 7 -> new EndTicket(in.uuid(1));
      default -> null;
    };
  }
}
