package io.tidemark.stream.tree;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog;
import io.tidemark.core.Features;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Problem;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.stream.Directory;
import io.tidemark.stream.Report;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.history.History;
import io.tidemark.stream.log.BatchLog;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relay's or subscriber's whole way up the tree: its parents, its copy of the log, its reports.
 */
public final class Uplink {
  private static final Duration REVIEW_EVERY = Duration.ofMillis(200);
  private static final Duration SUBSCRIBER_SAVE_DELAY = Duration.ofSeconds(10);
  private static final Duration LAST_WORDS = Duration.ofMillis(100);
  private static final Duration HUNG_DISK = Duration.ofSeconds(10);
  private static final long LEFT_OUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final String NO_ROOM =
      "no relay or stand-in feeds it, and the origins have no room for it";

  private final Env env;
  private final Duration reviewWhenIdle;
  private final Bulk bulk;
  private final Live live;
  private final BatchLog log;
  private final History history;
  private final CatalogFile catalogFile;
  private final Lineage lineage;
  private final Parents parents;
  private final ParentSet roster;
  private final Reporter reporter;
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  private volatile @Nullable Supplier<Health> health;
  private volatile boolean leftOut;
  private volatile String featureProblem = "";
  private IntSupplier children = () -> 0;
  private Runnable onReplaced = () -> {};
  private long reviewedHead;
  private boolean nothingFresher;
  private boolean leaving;
  private boolean closed;

  /** One that takes whole batches. */
  public Uplink(
      Env env, Disk disk, Node self, Directory directory, Bulk bulk, StreamSettings settings) {
    this(env, disk, self, Selection.WHOLE, directory, bulk, settings);
  }

  /** Does nothing until it is started. */
  public Uplink(
      Env env,
      Disk disk,
      Node self,
      Selection selection,
      Directory directory,
      Bulk bulk,
      StreamSettings settings) {
    this.env = env;
    this.bulk = bulk;
    Role role = self.role();
    // A relay passes reports on at each review.
    reviewWhenIdle = role == Role.RELAY ? REVIEW_EVERY : Duration.ofSeconds(1);
    live = new Live(settings.newWindow(env.clock(), role), selection);
    log = new BatchLog(env, disk, settings, false, selection);
    history = new History(env, role, live, log, bulk, this::sources, settings);
    catalogFile =
        new CatalogFile(
            env, disk, "catalog", role == Role.RELAY ? Duration.ZERO : SUBSCRIBER_SAVE_DELAY);
    lineage = new Lineage(env, role, live, log, history, catalogFile, directory, new Changes());
    reporter = new Reporter(env.clock(), self, disk.place());
    parents =
        new Parents(
            env,
            self,
            live,
            new FrameIntake(env.clock(), live, log, lineage, self.role()),
            this::onNewPrimary,
            history::keep,
            settings);
    roster = parents.roster();
  }

  /** Reads the disk, then finds parents. A subscriber's may hold the last copy of a lost log. */
  public void start() {
    lineage.restore().thenRun(this::review);
  }

  /** The same for a node that can do without what its disk holds, if that hangs. */
  public void startEvenWithoutDisk() {
    CompletableFuture.anyOf(lineage.restore(), env.after(HUNG_DISK)).thenRun(this::review);
  }

  public Live live() {
    return live;
  }

  public BatchLog log() {
    return log;
  }

  public History history() {
    return history;
  }

  /** Safe on any thread. */
  public @Nullable String upstream() {
    return featureProblem.isEmpty() ? roster.upstream() : null;
  }

  /** Whether this node would hear of anything that the origins save. */
  public boolean isRooted() {
    return roster.isRooted();
  }

  /** As {@link io.tidemark.stream.Feed#nothingFresherInReach}. */
  public boolean nothingFresherInReach() {
    return nothingFresher;
  }

  /** As {@link io.tidemark.stream.Feed#parentEndsAt}. One with another chain has been dropped. */
  public boolean parentEndsAt(long position, long chain) {
    Parent primary = roster.primary();
    return primary != null
        && primary.head() == position
        && live.head() == position
        && live.window().chain() == chain;
  }

  /** What is wrong with the disk, the directory or the credentials. Safe on any thread. */
  public List<Problem> problems() {
    return Stream.of(
            Problem.Kind.ORIGINS.of(featureProblem),
            Problem.Kind.DISK.of(log.problem()),
            Problem.Kind.ORIGINS.of(leftOut ? NO_ROOM : lineage.problem()),
            Problem.Kind.CREDENTIALS.of(env.network().credentialsProblem()))
        .flatMap(List::stream)
        .toList();
  }

  /** Sets where reports come from. Safe on any thread. */
  public void report(Supplier<Health> source) {
    health = source;
  }

  /** See {@link Lineage}. Safe on any thread. */
  public void keepFormerLogFor(FormerLogReader reader) {
    lineage.keepFormerFor(reader);
  }

  /** As {@link io.tidemark.stream.Feed#restoredHead}. */
  public long restoredHead() {
    return lineage.restoredHead();
  }

  /** Reads no more of what the disk holds. */
  public void setFormerLogAside() {
    lineage.setAside();
  }

  /** Whether the disk keeps a former log beside the one that is followed. */
  public boolean keepsFormerLog() {
    return lineage.isAside();
  }

  /** Has the disk change to the log that is followed. Completes once its catalog has been tried. */
  public CompletableFuture<Void> giveUpFormerLog() {
    lineage.giveUpFormer();
    return catalogFile.saves();
  }

  /** Makes the log that has arrived durable, and tries the same for the catalog. */
  public CompletableFuture<Void> sync() {
    return CompletableFuture.allOf(log.sync(), catalogFile.sync());
  }

  /** Counts these children in reports, and drops them when the log is replaced. */
  public void feed(Children served) {
    children = served::following;
    onReplaced = served::dropAll;
    parents.paceBy(served::askedMillis);
  }

  /** Sets what tells whether a relay still needs older log from its parents. */
  public void refillWhile(BooleanSupplier lacksLog) {
    parents.refillWhile(lacksLog);
  }

  /** Passes reports from below on. */
  public void pass(List<Report> reports) {
    reporter.pass(reports);
  }

  /**
   * From now on reports say that this node is leaving. Completes once one has had time to go out.
   */
  public CompletableFuture<Void> announceLeaving() {
    leaving = true;
    sendReports();
    // No later report makes up for this one, and the primary may be frozen, or about to die.
    roster.all().stream().filter(parent -> !roster.isPrimary(parent)).forEach(reporter::repeat);
    return env.after(LAST_WORDS);
  }

  public boolean isClosed() {
    return closed;
  }

  /** Completes once the log and the catalog are written out, or the disk has refused them. */
  public CompletableFuture<Void> close() {
    if (!closed) {
      closed = true;
      roster.disconnect();
      lineage.close();
      history.forget();
      CompletableFuture.allOf(log.close(), catalogFile.close())
          .whenComplete((_, _) -> done.complete(null));
    }
    return done;
  }

  private List<Node> sources() {
    return parents.sources();
  }

  private void review() {
    if (closed) {
      return;
    }
    env.loop().routinely(REVIEW_EVERY, reviewWhenIdle, () -> env.loop().afterInput(this::review));
    if (live.head() != reviewedHead || !roster.isRooted()) {
      reviewedHead = live.head();
      env.loop().stir();
    }
    parents.review();
    reviewFeatures();
    lineage.review(roster.isRooted() || roster.isFallingBack());
    if (nothingFresher != roster.hasAllInReach()) {
      nothingFresher = !nothingFresher;
      live.changed();
    }
    Parent primary = roster.primary();
    leftOut =
        primary != null
            && primary.isFull()
            && env.clock().nanos() - live.newestTickNanos() > LEFT_OUT_NANOS;
    Duration delay = primary == null ? null : primary.delay.take();
    if (delay != null) {
      bulk.streamDelay(delay);
    }
    sendReports();
  }

  private void onNewPrimary() {
    env.loop()
        .execute(() -> {
          live.changed();
          sendReports();
        });
  }

  private void sendReports() {
    Parent primary = roster.primary();
    Parent upward = featureProblem.isEmpty() ? primary : tooNewParent().orElse(primary);
    Supplier<Health> source = health;
    if (source != null && (upward != null || leaving)) {
      reporter.report(
          NodeInfo.own(env.network().certificate()),
          source.get(),
          primary == null ? "" : primary.node.name(),
          children.getAsInt(),
          leaving);
    }
    if (upward != null) {
      reporter.send(upward);
    }
  }

  /**
   * The primary may be a relay that lacks the feature too, so having one does not end the problem.
   */
  private void reviewFeatures() {
    if (roster.primary() != null && roster.isRooted()) {
      featureProblem = "";
    } else {
      tooNewParent()
          .ifPresent(parent -> featureProblem = Features.describeMissing(parent.missingFeatures()));
    }
  }

  /** One that cannot be followed, as it uses a feature that this build lacks. */
  private Optional<Parent> tooNewParent() {
    return roster.all().stream().filter(parent -> !parent.missingFeatures().isEmpty()).findFirst();
  }

  private final class Changes implements Lineage.Listener {
    @Override
    public void onCatalog(Catalog catalog) {
      env.network().belongTo(catalog.logId());
      // A host of a former log waits for `adopt`, and then fetches only what differs.
      bulk.catalog(catalog, !lineage.isAside());
      env.loop().stir();
      live.changed();
    }

    @Override
    public void onTree(Catalog catalog) {
      if (!closed) {
        roster.tree(catalog);
        env.loop().execute(parents::choose);
      }
    }

    @Override
    public void onReplaced() {
      roster.disconnect();
      onReplaced.run();
    }
  }
}
