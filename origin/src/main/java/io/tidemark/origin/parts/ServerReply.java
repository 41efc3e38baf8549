package io.tidemark.origin.parts;

import io.tidemark.core.Features;
import io.tidemark.core.Node;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.tables.SweepStep;
import io.tidemark.origin.writes.FoundRow;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a table server says to an origin. */
public sealed interface ServerReply {
  /** The field of a greeting that follows those of its node. */
  int BUILD = 100;

  /** That of a server which does not state its own. */
  NodeInfo FIRST_BUILD =
      new NodeInfo(
          "0.5.0", null, List.of(Features.TABLES, Features.STRICT_RULES, Features.RELEASE_5));

  /** The first on a link, and the only one that answers nothing. */
  record Hello(Node server, NodeInfo build) implements ServerReply {}

  record Done() implements ServerReply {}

  record Failed(String reason) implements ServerReply {}

  /**
   * {@code problem} is empty if it has none. One that is {@code full} joins no further part. One
   * that is {@code empty} has no row of the table on its disk.
   */
  record Stands(List<PartStatus> parts, String problem, boolean full, boolean empty)
      implements ServerReply {}

  record Found(List<FoundRow> rows) implements ServerReply {}

  record Swept(SweepStep step) implements ServerReply {}

  /** {@code seconds} is no earlier than any change that the part shows. */
  record Paused(long position, long seconds) implements ServerReply {}

  /**
   * The part's digest, the log's hash chain, and the digest of the staged build if that was wanted.
   */
  record Reached(Digest digest, long chain, @Nullable Digest staged) implements ServerReply {}

  /** Those of the part's own shards, and its totals. */
  record ShardsDigested(List<Digest> shards, long rows, long rowBytes) implements ServerReply {}

  /** For each part, a manifest that has its chunks and totals alone. */
  record Written(List<Manifest> parts) implements ServerReply {}

  record Sealed(ChunkId manifest) implements ServerReply {}

  /** One on its way, with the id of what it answers. */
  record Sent(long id, ServerReply reply) {
    public byte[] toBytes() {
      return FieldWriter.toBytes(out -> out.uint(1, id).message(2, reply, ServerReply::write));
    }

    public static Sent fromBytes(byte[] frame) {
      var in = FieldReader.of(frame);
      return new Sent(
          in.uint(1),
          in.message(
              2,
              one ->
                  Objects.requireNonNullElse(
                      one.oneOf(ServerReply::read),
                      new Failed("its answer is of a later release"))));
    }
  }

  private void write(FieldWriter out) {
    switch (this) {
      case Hello m ->
          out.message(
              1,
              to -> {
                m.server.write(to);
                to.message(BUILD, m.build::write);
              });
      case Done _ -> out.message(2, _ -> {});
      case Failed m -> out.message(3, to -> to.string(1, m.reason));
      case Stands m ->
          out.message(
              4,
              to ->
                  to.messages(1, m.parts, PartStatus::write)
                      .string(2, m.problem)
                      .bool(3, m.full)
                      .bool(4, m.empty));
      case Found m -> out.message(5, to -> to.messages(1, m.rows, FoundRow::write));
      case Swept m -> out.message(6, to -> to.uint(1, m.step.endShard()).bool(2, m.step.frees()));
      case Paused m -> out.message(7, to -> to.uint(1, m.position).uint(2, m.seconds));
      case Reached m ->
          out.message(
              8,
              to ->
                  to.value(1, m.digest, Digest::encode)
                      .fixed(2, m.chain)
                      .value(3, m.staged, Digest::encode));
      case ShardsDigested m ->
          out.message(
              9, to -> to.values(1, m.shards, Digest::encode).uint(2, m.rows).uint(3, m.rowBytes));

      case Written m ->
          out.message(
              10, to -> to.values(1, m.parts, (part, bytes) -> bytes.bytes(part.toBytes())));
      case Sealed m -> out.message(11, to -> to.value(1, m.manifest, ChunkId::encode));
    }
  }

  private static @Nullable ServerReply read(int kind, FieldReader in) {
    return switch (kind) {
      case 1 ->
          new Hello(
              Node.read(in),
              Objects.requireNonNullElse(in.optionalMessage(BUILD, NodeInfo::read), FIRST_BUILD));
      case 2 -> new Done();
      case 3 -> new Failed(in.string(1));
      case 4 -> new Stands(in.messages(1, PartStatus::read), in.string(2), in.bool(3), in.bool(4));
      case 5 -> new Found(in.messages(1, FoundRow::read));
      case 6 -> new Swept(new SweepStep(in.upTo(1, Shards.COUNT), in.bool(2)));
      case 7 -> new Paused(in.uint(1), in.uint(2));
      case 8 ->
          new Reached(
              in.value(1, Digest::decode), in.fixed(2), in.optionalValue(3, Digest::decode));
      case 9 -> new ShardsDigested(in.values(1, Digest::decode), in.uint(2), in.uint(3));
      case 10 -> new Written(in.values(1, bytes -> Manifest.fromBytes(bytes.bytes())));
      case 11 -> new Sealed(in.value(1, ChunkId::decode));

      default -> null;
    };
  }
}
