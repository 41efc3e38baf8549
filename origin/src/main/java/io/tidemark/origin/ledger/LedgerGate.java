package io.tidemark.origin.ledger;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Epochs;
import io.tidemark.core.Restriction;
import io.tidemark.core.source.Elections;
import io.tidemark.core.source.Holders;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.Span;
import io.tidemark.core.source.Unusable;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Gate} at one point of the log.
 *
 * @param moved hears of each source whose cursor has changed
 */
record LedgerGate(
    Sources sources,
    @Nullable RestorePoint seed,
    long head,
    long nowMillis,
    boolean strict,
    List<Restriction> restrictions,
    Consumer<String> moved)
    implements Gate {
  private static final String ROLLED_BACK = "rolled_back";

  @Override
  public @Nullable Refusal judge(Build build) {
    Refusal refusal = judgeTurn(build);
    refusal = refusal != null ? refusal : Restrictions.refusal(restrictions, build, isCopy(build));
    refusal = refusal != null ? refusal : judgeTimestamps(build);
    Map<String, Long> offsets = build.offsets();
    if (refusal != null) {
      return refusal;
    } else if (offsets == null) {
      return judgeTableRead(build);
    }
    long added = offsets.keySet().stream().filter(name -> !sources.has(name)).count();
    if (added > 0 && sources.list().size() + added > sources.most()) {
      return new Refusal(
          "too_many_sources", "the stamp would pass the cap of " + sources.most() + " sources");
    }
    for (Source source : stampable()) {
      refusal = refusal != null ? refusal : judge(source, stamp(offsets, source), build);
    }
    return refusal != null ? refusal : judgeFormerLog(build.premises());
  }

  /** A seed's erasures and cursors go with its own table, so no other may come before that. */
  private @Nullable Refusal judgeTurn(Build build) {
    boolean first = build.number() == 1;
    Long followed = build.premises().followed();
    if (seed == null && first && head == 0 && build.premises().awaitsRestore()) {
      return seeding("`tidemark restore`, as it was started with --await-restore");
    } else if (seed != null && !seed.finished() && !build.id().equals(seed.id())) {
      return seeding("`tidemark restore` or `follow` to finish (run it again if it stopped)");
    } else if (seed != null
        && seed.bringsTable()
        && first
        && !isCopy(build)
        && !tookOverWithoutTable(seed)) {
      return seeding("the first table of the cluster that it follows: run `tidemark follow`");
    } else if (followed != null && followed <= sources.followedVersion()) {
      return new Refusal(
          "not_newer",
          "version %d of the followed cluster is not published here, as version %d has been"
              .formatted(followed, sources.followedVersion()));
    }
    return null;
  }

  private @Nullable Refusal judgeTimestamps(Build build) {
    return sources
        .timestamps()
        .numberPast(build)
        .map(number ->
            new Refusal(
                "timestamp_spelling",
                "the build has the tag \"%s\" from a Parquet timestamp, as text, and the source %s has since set it to an Avro timestamp's number. Cast the column to that number. Or map the field as ${FIELD:iso}, and build again from later input"
                    .formatted(number.tag(), number.source())))
        .orElse(null);
  }

  /** The followed cluster had no table when the copy began, and will bring none now. */
  private boolean tookOverWithoutTable(RestorePoint from) {
    return strict
        && from.id().equals(Copy.SEED)
        && from.formerVersion() == 0
        && sources.isRetired(Copy.SOURCE);
  }

  /** A job that stamps by position has the records before a source's start only from the table. */
  private @Nullable Refusal judgeTableRead(Build build) {
    Premises premises = build.premises();
    if (isCopy(build) || premises.forces(Guess.GAP)) {
      return null;
    }
    for (Map.Entry<String, SourcePast> start : sources.starts().entrySet()) {
      Holders holders = start.getValue().holders();
      if (!holders.include(premises.read())
          && !holders.lacking()
          && start.getValue().floor() >= 0) {
        return new Refusal(
            "stamp_before_start",
            "version %d brought the records of the source \"%s\" up to offset %d, which the log lacks, and was not live when the table was read at position %d. Build again from a `cut --stamp` that is taken once it is, or to go without them add %s"
                .formatted(
                    holders.since(),
                    start.getKey(),
                    start.getValue().floor(),
                    build.at(),
                    Guess.GAP.flag()));
      }
    }
    return null;
  }

  private static Refusal seeding(String awaited) {
    return new Refusal("seeding", "nothing was published: the cluster is waiting for " + awaited);
  }

  /** Whether it is a table that another cluster has served, and not a job's. */
  private boolean isCopy(Build build) {
    String id = build.id();
    return build.premises().followed() != null
        || (seed != null && id.equals(seed.id()))
        || (seed != null
            && id.startsWith(seed.id() + "-v")
            && (!strict || Copy.VERSION_ID.matcher(id).matches()));
  }

  private @Nullable Refusal judge(Source source, long offset, Build build) {
    Premises premises = build.premises();
    String name = "\"" + source.name() + "\"";
    Coverage coverage = sources.coverage(source.name());
    boolean wrote = source.offset() != offset || sources.lastChange(source.name()) >= 0;
    if (offset >= 0 && wrote && premises.unheard().contains(source.name())) {
      // It may have logged, after the seam, changes that the table holds.
      return new Refusal(
          "source_started",
          "the source %s began to write during this publish: publish again once it has reached offset %d"
              .formatted(name, offset));
    }
    for (Span range : source.timeline().reused()) {
      if (range.contains(offset) && !premises.forces(Guess.REUSED)) {
        return new Refusal(
            "offset_reused",
            "the source %s lost its offsets %d to %d and used them again, so offset %d names two records. If the build holds the later one, add %s; otherwise build again"
                .formatted(name, range.from(), range.through(), offset, Guess.REUSED.flag()));
      }
    }
    Integer read = premises.epochs().get(source.name());
    Epochs epochs = Epochs.parse(source.timeline().mark());
    Optional<Integer> saved = epochs.at(offset);
    if (offset > source.offset()) {
      return new Refusal(
          "stamp_in_future",
          "the source %s went back to offset %d during this publish, before the stamp's %d"
              .formatted(name, source.offset(), offset));
    } else if (read != null
        && read.intValue() != saved.orElse(read)
        && !premises.forces(Guess.REUSED)) {
      return new Refusal(
          "offset_reused",
          "Kafka has lost the record that the job read at offset %d of the source %s, in leader epoch %d. The log has one of epoch %d there, which this build would drop. Build again from input that was read since, or to go without those add %s"
              .formatted(offset, name, read, saved.orElseThrow(), Guess.REUSED.flag()));
    } else if (offset < coverage.floor() && !premises.forces(Guess.GAP)) {
      return new Refusal(
          "stamp_before_start",
          "the build ends at offset %d of the source %s, and the log passed the records up to %d unread, or an earlier release left no note that it read them, so the table may lack those between. Build again from later input, or if the log has them, or to go without them, add %s"
              .formatted(offset, name, coverage.floor(), Guess.GAP.flag()));
    }
    if (!isCopy(build) && !premises.forces(Guess.REUSED)) {
      Elections.Doubt doubt =
          source.timeline().elections().after(premises.inKafkaMillis(), offset).orElse(null);
      // An epoch answers only while the mark still has that of the saved record.
      if (doubt != null && (read == null || saved.isEmpty())) {
        Instant time = Instant.ofEpochMilli(doubt.timeMs() + 999).truncatedTo(ChronoUnit.SECONDS);
        return new Refusal(
            "offset_reused",
            "the source %s got a new leader from offset %d on, by an election that was unclean or that no connector saw. If the job read records that Kafka then lost, this build would drop those that took their offsets. Give leader_epochs in the stamp, or a read_at of %d (%s) or later. If Kafka still has all that the job read, add %s"
                .formatted(name, doubt.offset(), time.getEpochSecond(), time, Guess.REUSED.flag()));
      }
      Optional<Epochs.Start> marked = epochs.uncleanBetween(coverage.built(), offset);
      if (strict && read == null && marked.isPresent()) {
        return new Refusal(
            "offset_reused",
            "the source %s has a new leader from offset %d on, by an election that may have been unclean. If the job read records that Kafka then lost, this build would drop those that took their offsets. Give leader_epochs in the stamp. If the election was clean, or the job read those offsets only after it, add %s"
                .formatted(name, marked.get().offset(), Guess.REUSED.flag()));
      }
    }
    return judgeReplays(name, coverage, offset, build);
  }

  private static @Nullable Refusal judgeReplays(
      String name, Coverage coverage, long offset, Build build) {
    Premises premises = build.premises();
    Span replayed = coverage.replayedWithin(offset);
    if (replayed == null) {
      return null;
    } else if (premises.followed() == null && !premises.forces(Guess.REPLAYED)) {
      return new Refusal(
          "replayed_records",
          "the build has read past what was set aside and replayed at %s of the source %s, so its own reading of that takes the replay's place. Whatever an earlier release dismissed counts as replayed. If nothing was replayed, or the job uses such records, add %s. If it skips them, add that too, and then send the mended records to the topic"
              .formatted(
                  replayed.from() == replayed.through()
                      ? "offset " + replayed.from()
                      : "offsets from %d to %d".formatted(replayed.from(), replayed.through()),
                  name,
                  Guess.REPLAYED.flag()));
    }
    // A followed table lacks a replay that came after it was cut, which its offsets would claim.
    // A job's would take one that came after the build from the log, on top of its own reading.
    return coverage.replayedAt() > (premises.followed() == null ? premises.position() : build.at())
        ? new Refusal(
            "replayed_records",
            "a record of the source %s was replayed during this publish: publish again"
                .formatted(name))
        : null;
  }

  private @Nullable Refusal judgeFormerLog(Premises premises) {
    return !sources.hadSourceless() || premises.inThisLog() || premises.forces(Guess.FORMER)
        ? null
        : new Refusal(
            "former_changes",
            "this cluster was restored or copied from one that may have saved changes with no source. Its log lacks them, and the stamp does not show that the build has them. Have the job read a cut of this cluster, and keep its log_id, position and chain in the stamp. If there were none, or to go without them, add "
                + Guess.FORMER.flag());
  }

  @Override
  public void admit(Build build) {
    Map<String, Long> offsets = build.offsets();
    Long followed = build.premises().followed();
    // What it was forced to go without, the rows that it leaves alone still have.
    boolean partial = strict && build.changedOnly();
    if (sources.hasRelease5()) {
      sources.timestamps().built(build, sources.build());
    }
    sources.committed(build.number(), build.number());
    sources.noteDeadlines(build.premises().hasDeadlines());
    if (followed != null) {
      sources.followedVersion(followed, build.number());
    }
    if (seed != null && seed.bringsTable() && build.number() == 1 && isCopy(build)) {
      // A backup has the live table, which may be older than one that has started a source.
      long former = followed == null ? seed.formerVersion() : 0;
      stampable().forEach(source -> sources.coverage(source.name()).renumber(former));
      restore(1, 1);
    }
    if (offsets != null) {
      new TreeMap<>(offsets).forEach((name, offset) -> start(name, offset, build));
      if (!partial && !isCopy(build) && !build.premises().inThisLog() && build.at() == 0) {
        sources.dropFormer(build.number());
      }
    }
    for (Source source : stampable()) {
      Coverage coverage = sources.coverage(source.name());
      if (offsets == null && (followed == null || build.number() == 1)) {
        continue;
      }
      // The job of a followed table may have read any record that is set aside here.
      long read = offsets == null ? source.offset() : stamp(offsets, source);
      boolean holds = followed == null || followed >= sources.startsBy();
      if (followed == null) {
        coverage.build(read, build.number(), partial);
      } else {
        coverage.followedBuild(read, build.number(), holds, sources.startsBy() == 0);
      }
      if (holds && offsets != null && !(partial && coverage.lacksStart())) {
        unmark(source);
      }
      moved.accept(source.name());
    }
  }

  /** A feed that the table was built from starts where that ends, or it would apply those again. */
  private void start(String name, long offset, Build build) {
    if (!sources.has(name)) {
      // By this mark its connector sees whether Kafka still has the record.
      Integer epoch = build.premises().epochs().get(name);
      String mark = epoch == null ? null : Epochs.UNKNOWN.with(epoch, offset).mark();
      var notes = new FeedNotes(null, mark, false, FieldCounts.NONE, List.of());
      sources.advance(new IdempotencyKey.Offsets(name, -1, offset, 0, "", notes), head, nowMillis);
      sources.coverage(name).passedUnread(offset);
      sources.coverage(name).startedBy(build.number());
      if (epoch == null && !isCopy(build)) {
        // With no epoch, it looks for an election that the job cannot have known of.
        sources.note(
            name, new Elections(-1, List.of(), Math.max(1, build.premises().readAtMillis())));
      }
    }
  }

  /** A feed's records come back with the next build. Moved writes are in no feed. */
  @Override
  public @Nullable Refusal judgeRollback(long from, long to) {
    if (!sources.level().has(FeatureLevel.NUMBERED_FIELDS)) {
      return null;
    }
    for (Source source : stampable()) {
      if (source.name().startsWith(Copy.MOVED)) {
        Coverage coverage = sources.coverage(source.name());
        if (coverage.startIsIn(from) && !coverage.startIsIn(to)) {
          return new Refusal(
              "drops_writes",
              "the live table holds writes that were made in another cluster, which neither the log nor version %d has. Roll back no further than the version that brought them. To go without them, publish a build that gives the source \"%s\" the offset -1, with %s"
                  .formatted(to, source.name(), Guess.GAP.flag()));
        }
      }
    }
    return null;
  }

  /** Leaves what the restored table lacks for {@code check}. */
  @Override
  public void restore(long build, long version) {
    sources.committed(build, version);
    sources.restoreFormer(build);
    for (Source source : stampable()) {
      Coverage coverage = sources.coverage(source.name());
      unmark(source);
      moved.accept(source.name());
      if (coverage.restore(build, version)) {
        sources.setAside(source.name(), rolledBack(coverage.floor()));
      }
    }
  }

  static Unusable rolledBack(long floor) {
    String message =
        "the source was started past these records by a build that held them, or an earlier release left no note that it was not, and a rollback, restore or takeover has left a table from before. The next build that is stamped past them brings them back";
    return new Unusable(0, floor, floor + 1, ROLLED_BACK, message, null, null);
  }

  static boolean isMarked(Source source) {
    return source.kept().stream().anyMatch(LedgerGate::isRolledBack);
  }

  static boolean isRolledBack(SetAside.Kept kept) {
    return kept.record().error().equals(ROLLED_BACK);
  }

  private void unmark(Source source) {
    List<Long> ids =
        source.kept().stream().filter(LedgerGate::isRolledBack).map(SetAside.Kept::id).toList();
    if (!ids.isEmpty()) {
      sources.resolve(new IdempotencyKey.Resolve(source.name(), ids));
      moved.accept(source.name());
    }
  }

  /** No change is ever logged under the source that counts a followed log. */
  private List<Source> stampable() {
    return sources.list().stream().filter(source -> !source.name().equals(Copy.SOURCE)).toList();
  }

  private static long stamp(Map<String, Long> offsets, Source source) {
    return offsets.getOrDefault(source.name(), PublishRequest.NOTHING);
  }
}
