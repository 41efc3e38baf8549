package io.tidemark.kafka;

import io.tidemark.api.write.Epochs;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.core.source.Elections;
import io.tidemark.formats.JsonStreams;
import io.tidemark.kafka.records.UnknownSchemaException;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Saves one partition's records as a source. If a method throws, where the source stands is
 * unknown, and the object is of no more use. For one thread at a time.
 */
final class Partition {
  private static final Logger LOG = LoggerFactory.getLogger(Partition.class);
  private static final int WRITE_BYTES = 512 << 10;

  /** What even an empty record may add to a write, by being set aside. */
  private static final long RECORD_BYTES = 64;

  /** Well inside the time for which Kafka lets a consumer go without polling. */
  private static final Duration RETRY_LIMIT = Duration.ofSeconds(10);

  private final TopicFeed feed;
  private final PartitionLeader leader;
  private final TopicPartition id;
  private final boolean adrift;
  private final MissedElections missed;

  private boolean exists;
  private long offset;
  private long generation;
  private Epochs epochs;

  /** Whether anything was read since {@link #agreeWithKafka}, whose check does not cover it. */
  private boolean moved;

  private boolean behind;

  /** What the origins have yet to hear of the elections up to this leader. */
  private Elections unreported = Elections.NONE;

  /** Up to which record of its epoch the leader has shown that an operator's answer holds. */
  private Epochs.@Nullable Point cleared;

  /**
   * @param standing null if the origins have no such source; the first write then creates it
   */
  Partition(TopicFeed feed, PartitionLeader leader, @Nullable ConnectorSourceStatus standing) {
    this.feed = feed;
    this.leader = leader;
    this.id = leader.id();
    exists = standing != null;
    adrift = standing != null && standing.adrift();
    missed =
        new MissedElections(
            leader,
            feed.topic().leaders().watch(id.partition()),
            standing == null ? Elections.NONE : standing.elections());
    offset = standing == null ? -1 : standing.offset();
    generation = standing == null ? 0 : standing.generation();
    // A mark that a follower has copied may reach past the offset.
    epochs = standing == null ? Epochs.UNKNOWN : Epochs.parse(standing.mark()).through(offset);
    if (generation > 0) {
      epochs = epochs.wentBackBy(leader.epoch());
    }
  }

  long offset() {
    return offset;
  }

  /** Whether {@link #agreeWithKafka} saw that Kafka has more than is saved. */
  boolean wasBehind() {
    return behind;
  }

  /** The leader against whose log the source was checked. */
  PartitionLeader leader() {
    return leader;
  }

  /** Whether the leader has all that was saved, as far as epochs tell. It changes nothing. */
  boolean isInKafka() {
    EpochEndOffset end =
        epochs.latest().filter(_ -> !isInLeadersEpoch()).map(leader::endOf).orElse(null);
    return !adrift && (end == null || reachesSource(end));
  }

  /** Whether the present leader wrote the last saved record. */
  boolean isInLeadersEpoch() {
    return epochs.latest().orElse(-1) == leader.epoch();
  }

  private boolean reachesSource(EpochEndOffset end) {
    return end.endOffset() >= 0
        && epochs.lastInCommon(end.leaderEpoch(), end.endOffset()) >= offset;
  }

  /**
   * Goes back to the last record that Kafka still has, if it has truncated some that were saved.
   *
   * @return false if Kafka has lost the source's offset, and cannot say from where
   */
  boolean agreeWithKafka() {
    // Kafka then answers the same if it lost saved records, and dropped those in their place.
    if (offset >= 0 && missed.anySinceReport() && leader.sure().first() == offset + 1) {
      return false;
    }
    while (epochs.latest().isPresent()) {
      EpochEndOffset end = leader.endOf(epochs.latest().get());
      if (end == null) {
        break;
      }
      if (reachesSource(end)) {
        behind = end.endOffset() > offset + 1;
        return true;
      }
      leader.sure();
      // For an epoch that has left its log Kafka gives the log's start, wherever that epoch ended.
      if (end.endOffset() < 0 || (end.endOffset() > 0 && end.endOffset() == leader.first())) {
        return false;
      }
      feed.topic().confirm();
      rewind(end.leaderEpoch(), end.endOffset());
    }
    long end = leader.end();
    behind = end > offset + 1;
    return offset < end || offset < leader.sure().end();
  }

  /**
   * Has the next write report the elections up to this leader, before any record of its own. The
   * table holds the records through {@code held}.
   */
  void reviewElections(long held) {
    long now = System.currentTimeMillis();
    List<Elections.Doubt> doubts =
        missed.firstOffset(held, epochs.latest()).stream()
            .mapToObj(first -> new Elections.Doubt(first, now))
            .toList();
    for (Elections.Doubt doubt : doubts) {
      LOG.warn(
          "{}: an election was unclean or unseen, so stamps from offset {} on are in doubt",
          id,
          doubt.offset());
    }
    unreported = new Elections(leader.epoch(), doubts, 0);
  }

  /**
   * Where to read from. Without an epoch, the last saved record is read again to learn it.
   *
   * @param start the first offset that Kafka has
   */
  OffsetAndMetadata position(long start) {
    Optional<Integer> epoch = epochs.latest();
    return new OffsetAndMetadata(
        epoch.isPresent() ? offset + 1 : Math.max(start, offset), epoch, "");
  }

  /**
   * Saves what one poll gave, or if that is nothing, shows that the feed is alive.
   *
   * @param next where the consumer now is, if it has moved; compaction and transactions may put
   *     that well past the last record
   * @return false if the rest must be read again from a new {@link #position}
   */
  boolean save(List<ConsumerRecord<byte[], byte[]>> records, @Nullable OffsetAndMetadata next) {
    var advance = new Advance();
    long through = offset;
    long bytes = 0;
    Deque<Gaps.Range> dropped =
        Gaps.dropped(leader::fetch, offset, records, next == null ? offset : next.offset() - 1);
    if (!dropped.isEmpty()) {
      feed.maySkip(id, dropped.getFirst().first(), dropped.getFirst().last(), ", by compaction");
    }
    for (var record : records) {
      if (!enter(record.leaderEpoch(), record.offset(), through)) {
        return stopBefore(record.leaderEpoch(), advance, through);
      }
      if (record.offset() > through) {
        stopIfReturned(record, advance, through);
        long size = RECORD_BYTES + length(record.key()) + length(record.value());
        if (advance.isTooLarge() || (bytes > 0 && bytes + size > WRITE_BYTES)) {
          write(advance, through, epochs.through(through).mark());
          advance = new Advance();
          bytes = 0;
        }
        bytes += size;
        through = record.offset();
        moved = true;
        skip(dropped, through, advance);
        take(record, advance);
      }
    }
    if (next != null) {
      // A poll that was cut short gives the epoch of the record that comes next.
      boolean entered = !records.isEmpty() && records.getLast().offset() == next.offset() - 1;
      if (!entered && !enter(next.leaderEpoch(), next.offset() - 1, through)) {
        return stopBefore(next.leaderEpoch(), advance, through);
      }
      moved |= next.offset() - 1 > through;
      through = Math.max(through, next.offset() - 1);
      skip(dropped, through, advance);
    }
    write(advance, through, epochs.mark());
    return true;
  }

  /**
   * Stops before a record that may have been saved before Kafka lost it. A build may have replaced
   * its changes since, so only an operator knows whether the table holds them.
   */
  private void stopIfReturned(
      ConsumerRecord<byte[], byte[]> record, Advance advance, long through) {
    Epochs.Lost lost = epochs.lost().orElse(null);
    int epoch = record.leaderEpoch().orElse(-1);
    if (lost == null
        || !lost.mayHold(epoch, record.offset())
        || (cleared != null && epoch == cleared.epoch() && record.offset() <= cleared.offset())) {
      return;
    }
    long last = leader.lastOf(epoch);
    if (record.offset() > last) {
      throw new NotLeaderOrFollowerException("a former leader of " + id + " gave a lost record");
    }
    Epochs.Point answered = lost.answered().orElse(null);
    if (answered != null && record.offset() <= answered.offset() && leader.has(answered)) {
      cleared = new Epochs.Point(epoch, Math.min(last, answered.offset()));
      return;
    }
    EpochEndOffset end = leader.endOf(lost.lastEpoch());
    long doubted = Math.min(lost.lastOffset(), end == null ? last : end.endOffset() - 1);
    write(advance, through, Epochs.ADRIFT);
    throw new Failure(
        "Kafka has brought back records of %s that it had lost, from offset %d on. Those up to offset %d may have been saved before the loss, and the table then holds them unless a build has replaced them. %s"
            .formatted(feed.source(id), record.offset(), doubted, Locator.ASK));
  }

  private static int length(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  private void skip(Deque<Gaps.Range> dropped, long through, Advance advance) {
    while (!dropped.isEmpty() && dropped.getFirst().last() <= through) {
      Gaps.Range range = dropped.removeFirst();
      advance.add(UnusableRecord.compacted(range.first(), range.last()));
    }
  }

  /**
   * Notes the epoch of an offset, unless it may not follow what was read. A new leader's records
   * must come straight after a check against that leader's log: the consumer checks its position
   * when the leader changes, but misses some truncations, and may then hand out more of the old
   * leader's records, which it had fetched before.
   */
  private boolean enter(Optional<Integer> epoch, long at, long through) {
    Optional<Integer> latest = epochs.latest();
    if (epoch.isEmpty() || epoch.equals(latest)) {
      return true;
    } else if (isLater(epoch.get())
        || (latest.isPresent() && (moved || epoch.get() < latest.get()))) {
      return false;
    }
    begin(epoch.get(), at, through + 1);
    return true;
  }

  /**
   * Notes where the epoch of the offset {@code at} begins. The offsets that lead up to it from
   * {@code unread} gave no record, and may be of earlier epochs: a stamp can name any of them.
   */
  private void begin(int epoch, long at, long unread) {
    EpochEndOffset before = at > unread && epoch > 0 ? leader.endOf(epoch - 1) : null;
    int latest = epochs.latest().orElse(-1);
    long first = Math.min(at, unread);
    if (before != null
        && before.leaderEpoch() >= latest
        && before.endOffset() > unread
        && before.endOffset() <= at) {
      first = before.endOffset();
      if (before.leaderEpoch() > latest) {
        begin(before.leaderEpoch(), first - 1, unread);
      }
    }
    // Until the origins take reports, only the mark can tell them.
    boolean marked = !feed.release5().get() && epoch > 0 && unreported.after(0, first).isPresent();
    epochs = epochs.with(new Epochs.Start(epoch, first, marked));
  }

  private boolean isLater(int epoch) {
    return leader.epoch() >= 0 && epoch > leader.epoch();
  }

  private boolean stopBefore(Optional<Integer> epoch, Advance advance, long through) {
    if (moved) {
      write(advance, through, epochs.mark());
    } else if (epoch.orElseThrow() < epochs.latest().orElse(-1)) {
      // An older leader's log has come back, and is so long that the consumer's check passed.
      rewind(epoch.orElseThrow(), offset + 1);
    }
    return false;
  }

  private void take(ConsumerRecord<byte[], byte[]> record, Advance advance) {
    try {
      advance.add(
          record,
          feed.reader()
              .read(record.key(), record.value())
              .countedFrom(record.timestamp(), System.currentTimeMillis()));
    } catch (IllegalArgumentException e) {
      if (e instanceof UnknownSchemaException unknown
          && !feed.schemaWait().isOver(id, record.offset(), unknown.id(), leader::end)) {
        throw new TimeoutException(e.getMessage() + " yet", e);
      }
      String error = record.value() == null ? UnusableRecord.TOMBSTONE : "bad_change";
      advance.add(UnusableRecord.of(record, feed.reader(), error, String.valueOf(e.getMessage())));
    }
  }

  /**
   * Goes back to the last record that Kafka still has, since other records will take the offsets
   * after it. See {@link Epochs#lastInCommon} for the arguments.
   */
  private void rewind(int epoch, long end) {
    long common = Math.min(offset, epochs.lastInCommon(epoch, end));
    if (common < offset) {
      LOG.warn(
          "{}: offset {} -> {}: Kafka has truncated records that were saved", id, offset, common);
    }
    epochs = epochs.rewound(offset, common);
    write(new Advance(), common, epochs.mark());
    ConnectorSourceStatus now = feed.standings().get(feed.source(id));
    if (now != null && now.adrift()) {
      throw new Failure(
          "Kafka has lost the records of %s after offset %d, and a published build was stamped among them. If its job read the records that took their place, the table holds the source up to that stamp; otherwise up to %d. %s"
              .formatted(feed.source(id), common, common, Locator.ASK));
    }
  }

  /** Moves past offsets that Kafka has dropped, which stay on record as set aside. */
  void skipExpired(long last) {
    var advance = new Advance();
    advance.add(UnusableRecord.expired(offset + 1, last));
    epochs = epochs.through(-1);
    write(advance, last, epochs.mark());
  }

  /** Puts the source at an offset, with what is {@link Epochs#placed known} of it. */
  void place(long last, Epochs known) {
    epochs = known;
    write(new Advance(), last, epochs.mark());
  }

  void markAdrift() {
    write(new Advance(), offset, Epochs.ADRIFT);
  }

  /**
   * Saves an advance, in as many writes as it needs. Sends a write again without each record that
   * the live table cannot take.
   *
   * @throws Usability.Exceeded before too many unusable records
   */
  private void write(Advance advance, long through, String mark) {
    while (true) {
      if (advance.isTooLarge() && divide(advance, advance.middle(), through, mark)) {
        return;
      }
      long cost = feed.usability().cost(advance.records(), advance.rejected().count());
      if (!feed.usability().spend(id, cost)) {
        if (divide(advance, advance.usableStart(), through, mark)) {
          return;
        }
        UnusableRecord first = advance.rejected().findFirst().orElseThrow();
        throw new Usability.Exceeded(id, first.offset(), first.error(), first.message());
      }
      try {
        send(advance, through, mark, cost);
        return;
      } catch (RefusedException refusal) {
        List<JsonNode> faults = faultsOf(refusal, advance);
        if (faults.isEmpty()) {
          throw refusal;
        }
        var records =
            advance.removeRecordsOf(
                faults.stream().map(each -> each.path("change").asInt()).toList());
        for (int i = 0; i < faults.size(); i++) {
          JsonNode fault = faults.get(i);
          advance.add(
              UnusableRecord.of(
                  records.get(i),
                  feed.reader(),
                  fault.path("error").asString(),
                  fault.path("message").asString()));
        }
      }
    }
  }

  /** Saves it in two parts, if the first has an end. */
  private boolean divide(Advance advance, OptionalLong end, long through, String mark) {
    end.ifPresent(last -> {
      write(advance.between(offset, last), last, epochs.through(last).mark());
      write(advance.between(last, through), through, mark);
    });
    return end.isPresent();
  }

  private void send(Advance advance, long through, String mark, long cost) {
    advance.unusable().forEach(each -> feed.tally().note(id, each));
    boolean release5 = feed.release5().get();
    long startNanos = System.nanoTime();
    try {
      Call call = Call.post("/v1/changes").json(body(advance, through, mark, release5));
      feed.writeSender().deliver(call, startNanos + RETRY_LIMIT.toNanos(), () -> {});
    } catch (RuntimeException e) {
      feed.usability().refund(id, cost);
      throw e;
    }
    feed.usability().earn(id, cost == 0 ? advance.records() : 0);
    feed.tally().saved(id, through, advance, System.nanoTime() - startNanos);
    generation += through < offset ? 1 : 0;
    offset = through;
    exists = true;
    unreported = release5 ? Elections.NONE : unreported;
  }

  /** The changes that a refusal blames, in order and each of another record. */
  private static List<JsonNode> faultsOf(RefusedException refusal, Advance advance) {
    if (refusal.status() == 413 && advance.records() == 1) {
      // JSON spells a control byte as six, so a record within the limit can outgrow a request.
      return List.of(((ObjectNode) Replies.tree(refusal.body())).put("change", 0));
    } else if (refusal.status() != 400) {
      return List.of();
    }
    JsonNode body = Replies.tree(refusal.body());
    return body.has("faults")
        ? body.path("faults").valueStream().toList()
        : body.has("change") ? List.of(body) : List.of();
  }

  private byte[] body(Advance advance, long through, String mark, boolean release5) {
    var bytes = new ByteArrayOutputStream();
    try (var out = JsonStreams.generator(bytes)) {
      out.writeStartObject().writeStringProperty("source", feed.source(id));
      out.writeStringProperty("identity", feed.topic().id());
      out.writeBooleanProperty("exclusive", feed.topic().hasId());
      out.writeNumberProperty("after", offset).writeNumberProperty("through", through);
      if (exists) {
        out.writeNumberProperty("generation", generation);
      }
      out.writeBooleanProperty("rewind", through < offset).writeStringProperty("mark", mark);
      if (release5) {
        report(out);
      }
      advance.writeFields(out, release5);
      out.writeEndObject();
    }
    return bytes.toByteArray();
  }

  private void report(JsonGenerator out) {
    if (unreported.leaderEpoch() >= 0) {
      out.writeNumberProperty("leader_epoch", unreported.leaderEpoch());
    }
    for (Elections.Doubt doubt : unreported.doubts()) {
      out.writeObjectPropertyStart("election").writeNumberProperty("offset", doubt.offset());
      out.writeNumberProperty("time_ms", doubt.timeMs()).writeEndObject();
    }
  }
}
