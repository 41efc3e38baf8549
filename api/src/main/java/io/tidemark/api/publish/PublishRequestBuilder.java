package io.tidemark.api.publish;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Names the fields of a {@link PublishRequest}, which says what each means. */
public final class PublishRequestBuilder {
  private String id = "";
  private final long at;
  private @Nullable Map<String, Long> offsets;
  private @Nullable String logId;
  private List<String> files;
  private @Nullable Long expectRows;
  private Set<Guess> force = Set.of();
  private boolean dryRun;
  private boolean hold;
  private boolean oneWave;
  private @Nullable String chain;
  private @Nullable Long followed;
  private @Nullable Map<String, Integer> epochs;
  private @Nullable Long ageMs;
  private @Nullable String cut;
  private @Nullable String point;
  private @Nullable Boolean partial;
  private @Nullable Long expiredBy;
  private @Nullable Long readAt;
  private @Nullable Set<String> timestampTags;
  private @Nullable Boolean liveCounters;
  private @Nullable Map<String, String> reading;
  private @Nullable List<String> unfit;
  private @Nullable Merged merged;
  private @Nullable Reverted reverted;
  private @Nullable FormerReverts formerReverts;

  PublishRequestBuilder(long at, List<String> files) {
    this.at = at;
    this.files = files;
  }

  PublishRequestBuilder(PublishRequest from) {
    this(from.at(), from.files());
    id = from.id();
    offsets = from.offsets();
    logId = from.logId();
    expectRows = from.expectRows();
    force = from.force();
    dryRun = from.dryRun();
    hold = from.hold();
    oneWave = from.oneWave();
    chain = from.chain();
    followed = from.followed();
    epochs = from.epochs();
    ageMs = from.ageMs();
    cut = from.cut();
    point = from.point();
    partial = from.partial();
    expiredBy = from.expiredBy();
    readAt = from.readAt();
    timestampTags = from.timestampTags();
    liveCounters = from.liveCounters();
    reading = from.reading();
    unfit = from.unfit();
    merged = from.merged();
    reverted = from.reverted();
    formerReverts = from.formerReverts();
  }

  public PublishRequestBuilder id(String id) {
    this.id = id;
    return this;
  }

  public PublishRequestBuilder offsets(@Nullable Map<String, Long> offsets) {
    this.offsets = offsets;
    return this;
  }

  public PublishRequestBuilder logId(@Nullable String logId) {
    this.logId = logId;
    return this;
  }

  PublishRequestBuilder files(List<String> files) {
    this.files = files;
    return this;
  }

  public PublishRequestBuilder expectRows(@Nullable Long expectRows) {
    this.expectRows = expectRows;
    return this;
  }

  public PublishRequestBuilder force(Set<Guess> force) {
    this.force = force;
    return this;
  }

  public PublishRequestBuilder dryRun(boolean dryRun) {
    this.dryRun = dryRun;
    return this;
  }

  public PublishRequestBuilder hold(boolean hold) {
    this.hold = hold;
    return this;
  }

  public PublishRequestBuilder oneWave(boolean oneWave) {
    this.oneWave = oneWave;
    return this;
  }

  public PublishRequestBuilder chain(@Nullable String chain) {
    this.chain = chain;
    return this;
  }

  PublishRequestBuilder followed(@Nullable Long followed) {
    this.followed = followed;
    return this;
  }

  public PublishRequestBuilder epochs(@Nullable Map<String, Integer> epochs) {
    this.epochs = epochs;
    return this;
  }

  PublishRequestBuilder ageMs(@Nullable Long ageMs) {
    this.ageMs = ageMs;
    return this;
  }

  public PublishRequestBuilder cut(@Nullable String cut) {
    this.cut = cut;
    return this;
  }

  public PublishRequestBuilder point(@Nullable String point) {
    this.point = point;
    return this;
  }

  public PublishRequestBuilder partial(@Nullable Boolean partial) {
    this.partial = partial;
    return this;
  }

  public PublishRequestBuilder expiredBy(@Nullable Long expiredBy) {
    this.expiredBy = expiredBy;
    return this;
  }

  public PublishRequestBuilder readAt(@Nullable Long readAt) {
    this.readAt = readAt;
    return this;
  }

  public PublishRequestBuilder timestampTags(@Nullable Set<String> timestampTags) {
    this.timestampTags = timestampTags;
    return this;
  }

  public PublishRequestBuilder liveCounters(@Nullable Boolean liveCounters) {
    this.liveCounters = liveCounters;
    return this;
  }

  PublishRequestBuilder reading(@Nullable Map<String, String> reading) {
    this.reading = reading;
    return this;
  }

  PublishRequestBuilder unfit(@Nullable List<String> unfit) {
    this.unfit = unfit;
    return this;
  }

  PublishRequestBuilder merged(@Nullable Merged merged) {
    this.merged = merged;
    return this;
  }

  PublishRequestBuilder formerReverts(@Nullable FormerReverts formerReverts) {
    this.formerReverts = formerReverts;
    return this;
  }

  PublishRequestBuilder reverted(@Nullable Reverted reverted) {
    this.reverted = reverted;
    return this;
  }

  public PublishRequest build() {
    return new PublishRequest(
        id,
        at,
        offsets,
        logId,
        files,
        expectRows,
        force,
        dryRun,
        hold,
        oneWave,
        chain,
        followed,
        epochs,
        ageMs,
        cut,
        point,
        partial,
        expiredBy,
        readAt,
        timestampTags,
        liveCounters,
        reading,
        unfit,
        merged,
        reverted,
        formerReverts);
  }
}
