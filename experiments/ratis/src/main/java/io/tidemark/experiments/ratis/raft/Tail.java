package io.tidemark.experiments.ratis.raft;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/** A run of one member's entries, from where its log parts from another's. */
public final class Tail {
  /** Parts wait on the heap until they can be stored. */
  private static final long GATHER_BYTES = 256 << 20;

  private final EntryId previous;
  private final List<LogEntryProto> entries;

  /**
   * @param previous the entry before the first, or {@link EntryId#NONE} at the start of the log
   */
  Tail(EntryId previous, List<LogEntryProto> entries) {
    this.previous = previous;
    this.entries = entries;
  }

  /**
   * Asks a peer for parts until they end in a later entry than the log does. A part that ends in an
   * older term cannot be stored alone, as it would set the log back.
   *
   * @param peer gives the first entries that a log lacks, or nothing if it can lead itself
   */
  public static CompletableFuture<Optional<Tail>> gather(
      Outline log, Function<Outline, CompletableFuture<Optional<Tail>>> peer) {
    return peer.apply(log).thenCompose(first -> gather(first, log.last(), peer));
  }

  private static CompletableFuture<Optional<Tail>> gather(
      Optional<Tail> soFar,
      EntryId past,
      Function<Outline, CompletableFuture<Optional<Tail>>> peer) {
    Tail tail = soFar.orElse(null);
    if (tail == null || tail.last().compareTo(past) > 0) {
      return CompletableFuture.completedFuture(soFar);
    }
    if (tail.entries.stream().mapToLong(LogEntryProto::getSerializedSize).sum() > GATHER_BYTES) {
      return CompletableFuture.failedFuture(
          new IOException("too many of its entries are older than " + past));
    }
    return peer.apply(new Outline(List.of(tail.last())))
        .thenCompose(next -> gather(next.map(tail::followedBy), past, peer));
  }

  private Tail followedBy(Tail next) {
    Decoder.require(
        next.previous.equals(last()) && !next.entries.isEmpty(), "its log has changed meanwhile");
    return new Tail(previous, Stream.concat(entries.stream(), next.entries.stream()).toList());
  }

  List<LogEntryProto> entries() {
    return entries;
  }

  EntryId last() {
    return entries.isEmpty() ? previous : EntryId.of(entries.getLast());
  }

  /**
   * Whether it joins the log without a gap, and leaves it with a later last entry. Only then is
   * every committed entry of that log sure to be kept.
   */
  boolean improves(Outline log) {
    EntryId before = previous;
    for (LogEntryProto entry : entries) {
      if (entry.getIndex() != before.nextIndex() || entry.getTerm() < before.term()) {
        return false;
      }
      before = EntryId.of(entry);
    }
    return (previous.equals(EntryId.NONE) || log.holds(previous))
        && last().compareTo(log.last()) > 0;
  }

  public void encode(Encoder out) {
    previous.encode(out);
    out.list(entries, (entry, to) -> to.bytes(entry.toByteArray()));
  }

  public static Tail decode(Decoder in) {
    return new Tail(EntryId.decode(in), in.list(Tail::entry));
  }

  private static LogEntryProto entry(Decoder in) {
    try {
      return LogEntryProto.parseFrom(in.bytes());
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("not a Raft entry: " + e.getMessage());
    }
  }

  @Override
  public String toString() {
    return entries.size() + " entries through " + last();
  }
}
