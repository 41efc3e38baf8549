package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Features;
import io.tidemark.core.Limits;
import io.tidemark.core.Node;
import io.tidemark.core.PeerClock;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Loop;
import io.tidemark.stream.log.Assembly;
import io.tidemark.stream.log.Codebook;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.tree.Situation.Candidate;
import io.tidemark.stream.tree.Situation.Condition;
import io.tidemark.stream.tree.Situation.Contact;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A child's connection to one parent, and what it has last heard there. */
final class Parent implements Link.Receiver {
  /**
   * What a connection passes on. Any of these may close it, or throw {@link MalformedException}.
   */
  interface Owner {
    /** The position through which the node has the log. */
    long head();

    void onFrame(Parent parent, Down.Frame frame);

    void onJump(Parent parent, Down.Jump jump);

    void onVoucher(Parent parent, Down.Voucher voucher);

    void onLost(Parent parent, String reason, Duration retryAfter);

    /** The parent will not send the rest of this batch. */
    void onUnfinished(Assembly assembly);
  }

  /** In this time a primary that lives sends at least two frames, and a standby meets a poll. */
  static final long SILENT_NANOS = Duration.ofMillis(400).toNanos();

  static final long LAGGING_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long LONGEST_NANOS = Duration.ofMillis(Lane.LONGEST_MILLIS).toNanos();
  private static final long PING_EVERY_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long NOT_OWING = Long.MAX_VALUE;
  private static final long NOT_ASKED = -1;

  final Node node;
  final DelayMeter delay = new DelayMeter();
  final StandbyLead lead = new StandbyLead();
  final FragmentIntake fragments;

  /** From 0.5 to 1.5, so that children that came together do not keep acting together. */
  final double luck;

  /** Whether it has asked for whole reports, since they were last begun afresh. */
  boolean lacksBases;

  private final Env env;
  private final Selection selection;
  private final Owner owner;
  private final Link link;
  private final Function<Decoder, List<Batch>> readBatches = this::readBatches;
  private final PeerClock clock = new PeerClock();
  private final long openedNanos;

  /** The catalog that its greeting named, until the first has come. */
  private @Nullable Catalog held;

  private @Nullable Catalog catalog;
  private List<String> missingFeatures = List.of();
  private Codebook book = Codebook.NONE;
  private @Nullable Encoder parts;
  private @Nullable Tick tick;
  private long head;
  private long frames;
  private boolean rooted;
  private boolean draining;
  private boolean full;
  private boolean followed;
  private long heardNanos;
  private long intervalNanos;
  private boolean lagging;
  private boolean level;
  private long soundSinceNanos;

  /**
   * Since when it has owed this node a message: one that feeds it always does, a standby once
   * polled.
   */
  private long owingSinceNanos;

  private long pingedNanos;
  private long askedAfter = NOT_ASKED;
  private int paceMillis;
  private boolean heardSinceAsk = true;
  private boolean closed;

  Parent(
      Env env,
      Up.Hello hello,
      @Nullable Catalog held,
      Node node,
      Function<Link.Receiver, Link> dial,
      Owner owner,
      double luck) {
    this.luck = luck;
    this.held = held;
    this.env = env;
    this.node = node;
    this.owner = owner;
    this.selection = hello.selection();
    this.fragments = new FragmentIntake(env, selection, owner::onUnfinished);
    this.link = dial.apply(this);
    openedNanos = env.clock().nanos();
    owingSinceNanos = openedNanos;
    // The ping goes first, so that every frame comes after a pong and its tick can be converted.
    ping(openedNanos);
    send(hello.holding(held));
  }

  /** Its catalog, which comes before its first frame. */
  Catalog catalog() {
    return Objects.requireNonNull(catalog);
  }

  /**
   * The features of its catalog that this build lacks. Nothing may be taken from it if it has any.
   */
  List<String> missingFeatures() {
    return missingFeatures;
  }

  boolean takesHeartbeats() {
    return node.role() == Role.ORIGIN
        && catalog != null
        && catalog.features().contains(Features.RELEASE_5_1);
  }

  /** Its newest tick, on this node's clock. */
  @Nullable Tick tick() {
    return tick;
  }

  long tickNanos() {
    return tick == null ? Live.NEVER : tick.atNanos();
  }

  /** The mean time between its frames to those that follow it, as it last stated. */
  long intervalNanos() {
    return intervalNanos;
  }

  /** Whether it has had to space its frames further than any number of children calls for. */
  boolean isOverloaded() {
    return intervalNanos > LONGEST_NANOS;
  }

  long head() {
    return head;
  }

  /** When its last message came. */
  long heardNanos() {
    return heardNanos;
  }

  /** Whether a frame has come. */
  boolean hasAnswered() {
    return frames > 0;
  }

  /** Whether its first frame is its only one so far. */
  boolean isNew() {
    return frames == 1;
  }

  boolean isRooted() {
    return rooted;
  }

  boolean isFollowed() {
    return followed;
  }

  /** Whether it is in service, and has no room to feed this node now. */
  boolean isFull() {
    return full && rooted;
  }

  /** Whether it sends without being asked. */
  boolean isFeeding() {
    return followed && !full;
  }

  /** Whether a large frame is on its way in. */
  boolean isMidFrame() {
    return parts != null || fragments.isUnderWay();
  }

  /** For how long it has owed a message. */
  long quietNanos(long now) {
    return owingSinceNanos == NOT_OWING ? 0 : now - owingSinceNanos;
  }

  /** A new connection gets longer, for its handshakes, and so does an overloaded parent. */
  boolean isSilent(long now) {
    long graceNanos = hasAnswered() ? 2 * Math.max(0, intervalNanos - LONGEST_NANOS) : SILENT_NANOS;
    return quietNanos(now) > SILENT_NANOS + graceNanos;
  }

  boolean isSound(long now) {
    return condition(now) == Condition.SOUND;
  }

  long soundNanos(long now) {
    return isSound(now) ? now - soundSinceNanos : 0;
  }

  Contact contact(Candidate candidate, boolean ahead, long now) {
    return new Contact(
        candidate,
        condition(now),
        now - openedNanos,
        quietNanos(now),
        soundNanos(now),
        rooted,
        level,
        ahead,
        isOverloaded(),
        luck);
  }

  /** Sets its last frame beside what this node has. */
  void compare(Live live, long now) {
    lagging = live.newestTickNanos() - tickNanos() > LAGGING_NANOS;
    level = head >= live.head() && now - tickNanos() < SILENT_NANOS;
  }

  void onOvertaken(long now) {
    soundSinceNanos = now;
  }

  /** What it showed against the last primary says nothing of the new one. */
  void onMove() {
    level = false;
    lead.forget();
  }

  /** Has it send the batches after this position. */
  void follow(long after, boolean asPrimary, long now) {
    followed = true;
    owingSinceNanos = Math.min(owingSinceNanos, now);
    askedAfter = NOT_ASKED;
    send(new Up.Follow(after, asPrimary));
  }

  /** Asks for frames this often, unless it has been asked the same. */
  void pace(int intervalMillis) {
    if (intervalMillis != paceMillis) {
      paceMillis = intervalMillis;
      send(new Up.Pace(intervalMillis));
    }
  }

  /** Makes it a standby again. The poll lets it show that it lives, if it does. */
  void standDown(long now) {
    followed = false;
    send(new Up.Standby());
    ping(now);
  }

  /**
   * Keeps the primary's clock in view. Early pings come sooner, as the first one waited for the
   * handshakes and so gives a loose bound.
   */
  void pingIfDue(long now) {
    long everyNanos = (long) (PING_EVERY_NANOS * (0.5 + luck / 3));
    if (now - pingedNanos >= Math.clamp(pingedNanos - openedNanos, SILENT_NANOS, everyNanos)) {
      ping(now);
    }
  }

  /** Polls a standby for its head, unless the last poll is unanswered. */
  void poll(long now) {
    if (owingSinceNanos == NOT_OWING) {
      owingSinceNanos = now;
      ping(now);
    }
  }

  /**
   * Asks for the batches after a position, unless that question is still open, or nothing has come
   * since the last one, as from a standby that has no time for it.
   */
  void ask(long after) {
    if (askedAfter == after || !heardSinceAsk) {
      return;
    }
    askedAfter = after;
    heardSinceAsk = false;
    send(new Up.Ask(after));
  }

  void send(Up message) {
    link.send(message.toBytes());
  }

  /** See {@link Link#afterSharedSilence}. */
  Loop.@Nullable Timer afterSharedSilence(long nanos, Runnable task) {
    return link.afterSharedSilence(Duration.ofNanos(nanos), task);
  }

  long queuedBytes() {
    return link.queuedBytes();
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    fragments.breakOff();
    link.close();
  }

  @Override
  public void onFrame(byte[] frame) {
    if (closed) {
      return;
    }
    heardNanos = env.clock().nanos();
    if (!isSound(heardNanos)) {
      soundSinceNanos = heardNanos;
    }
    owingSinceNanos = isFeeding() || !hasAnswered() ? heardNanos : NOT_OWING;
    try {
      handle(Down.fromBytes(frame, readBatches));
    } catch (MalformedException e) {
      owner.onLost(this, "it sent bad data: " + e.getMessage(), Duration.ofSeconds(2));
    }
  }

  @Override
  public void onClose(String reason) {
    if (!closed) {
      owner.onLost(this, reason, Duration.ZERO);
    }
  }

  /** Most copies that a relay gets are second ones, which need no check as they are dropped. */
  private List<Batch> readBatches(Decoder in) {
    return book.read(in, selection, owner.head());
  }

  private Condition condition(long now) {
    if (!hasAnswered()) {
      return isSilent(now) ? Condition.UNANSWERED : Condition.DIALLED;
    }
    if (isSilent(now)) {
      return Condition.SILENT;
    }
    if (draining || lagging || (full && !rooted)) {
      return Condition.FAILING;
    }
    return full ? Condition.FULL : Condition.SOUND;
  }

  private void ping(long now) {
    pingedNanos = now;
    send(new Up.Ping(now));
  }

  private void handle(@Nullable Down message) {
    switch (message) {
      case null -> {} // Only a later release knows it.
      case Down.Refusal refusal ->
          owner.onLost(
              this, "it refused: " + refusal.reason(), Duration.ofMillis(refusal.retryMillis()));
      case Down.Pong pong -> {
        Decoder.require(pong.childNanos() <= heardNanos, "a pong to no ping");
        if (!clock.isAnchored()) {
          ping(heardNanos);
        }
        clock.sample(pong.childNanos(), pong.parentNanos());
      }
      case Down.NewCatalog news -> take(news.catalog());
      case Down.SameCatalog _ -> take(held);
      case Down.ReportWhole _ -> lacksBases = true;
      case Down.NewCodebook news -> book = news.book();
      case Down.Jump jump -> {
        Decoder.require(hasAnswered(), "a jump before any frame");
        fragments.breakOff();
        owner.onJump(this, jump);
      }
      case Down.Frame frame -> {
        Down.Jump pastSkipped = fragments.jump();
        if (pastSkipped != null) {
          handle(pastSkipped);
        }
        if (!closed) {
          receive(fragments.complete(frame));
        }
      }
      case Down.Fragmented fragmented -> {
        Decoder.require(hasAnswered(), "a fragment before any frame");
        fragments.add(fragmented.fragment(), heardNanos);
      }
      case Down.Voucher voucher -> {
        Decoder.require(hasAnswered(), "a voucher before any frame");
        owner.onVoucher(this, voucher);
      }
      case Down.Part part -> assemble(part);
    }
  }

  private void take(@Nullable Catalog next) {
    Decoder.require(link.peerMayBe(node), "its credentials are for another node");
    if (next == null) {
      throw new MalformedException("the same catalog as none");
    }
    held = null;
    catalog = next;
    missingFeatures = Features.missing(next.features());
  }

  private void receive(Down.Frame frame) {
    Decoder.require(catalog != null && clock.isAnchored(), "a frame before the greeting");
    clock.heard(frame.sentNanos(), heardNanos);
    Tick sent = frame.tick();
    if (sent != null) {
      Tick converted = clock.convert(sent);
      Decoder.require(
          converted.atNanos() <= heardNanos,
          "a tick from the future: its clock or this one has jumped");
      tick = converted;
    }
    full = frame.full();
    owingSinceNanos = isFeeding() ? heardNanos : NOT_OWING;
    frames++;
    intervalNanos = TimeUnit.MILLISECONDS.toNanos(frame.intervalMillis());
    head = frame.head();
    heardSinceAsk = true;
    if (head > askedAfter) {
      askedAfter = NOT_ASKED;
    }
    rooted = frame.rooted() && missingFeatures().isEmpty();
    draining = frame.draining();
    delay.onFrame(frame.sentNanos(), heardNanos);
    owner.onFrame(this, frame);
  }

  private void assemble(Down.Part part) {
    Encoder whole = (parts == null ? new Encoder() : parts).raw(part.bytes());
    Decoder.require(whole.length() <= 2 * Limits.BATCH_BYTES, "an oversized frame");
    parts = part.last() ? null : whole;
    if (part.last()) {
      Down message = Down.fromBytes(whole.toBytes(), readBatches);
      Decoder.require(!(message instanceof Down.Part), "a part within a part");
      handle(message);
    }
  }
}
