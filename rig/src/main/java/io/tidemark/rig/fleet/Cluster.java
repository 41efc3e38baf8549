package io.tidemark.rig.fleet;

import io.tidemark.core.TableName;
import io.tidemark.net.FileTrees;
import io.tidemark.net.tls.Credentials;
import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.cluster.Host;
import io.tidemark.rig.cluster.Jvms;
import io.tidemark.rig.cluster.Network;
import io.tidemark.rig.fleet.Member.Incarnation;
import io.tidemark.rig.fleet.Member.Kind;
import io.tidemark.rig.fleet.Member.Place;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Stalled;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.roles.ClockClient;
import io.tidemark.rig.roles.Monitor;
import io.tidemark.rig.roles.NodeApi;
import io.tidemark.rig.roles.SidecarProbe;
import io.tidemark.rig.roles.Target;
import io.tidemark.rig.roles.Waits;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Starts a layout's processes, each on a host of its own, watches them, and ends them all. */
public final class Cluster implements AutoCloseable {
  private static final Duration START_PATIENCE = Duration.ofMinutes(2);
  private static final Duration USAGE_EVERY = Duration.ofSeconds(1);

  /** For the hooks that end a broker and release volumes. */
  private static final Duration EXIT_PATIENCE = Duration.ofSeconds(5);

  private final Layout layout;
  private final Part part;
  private final Network network;
  private final Recorder recorder;
  private final AttachedReaders readers;
  private final List<Member> members = new ArrayList<>();
  private final Map<String, NodeApi> apis = new HashMap<>();
  private final ExecutorService observers = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<Future<?>> probes = ConcurrentHashMap.newKeySet();
  private final Thread onShutdown = new Thread(this::abandon);
  private volatile boolean abandoned;
  private volatile Cores cores;

  /** Lays the hosts out. Faults are noted with the recorder. */
  public Cluster(Layout layout, Network network, Recorder recorder) throws IOException {
    this(layout, network, Part.whole(layout, network), recorder);
  }

  /** The same for one machine's part of a cluster. */
  public Cluster(Layout layout, Part part, Recorder recorder) throws IOException {
    this(layout, new Network(Network.Kind.LOOPBACK), part, recorder);
  }

  private Cluster(Layout layout, Network network, Part part, Recorder recorder) throws IOException {
    this.layout = layout;
    this.part = part;
    this.network = network;
    this.recorder = recorder;
    readers = new AttachedReaders(recorder);
    cores = layout.cores();
    Path pki = layout.pki();
    if (pki != null && Files.notExists(pki)) {
      var issue =
          List.of(
              "credentials",
              "--out",
              pki.toString(),
              "--shared",
              "origin",
              "relay",
              "subscriber",
              "driver=read+write+publish+admin");
      Commands.run(Jvms.tidemark(Jvms.flags("command"), issue), "");
    }
    Credentials credentials = target().credentials();
    for (Place place : part.here()) {
      members.add(new Member(place, this));
      if (place.kind() != Kind.EMBEDDED) {
        apis.put(place.name(), new NodeApi(layout.url(place), credentials));
      }
    }
    Files.createDirectories(layout.out().resolve("logs"));
    Runtime.getRuntime().addShutdownHook(onShutdown);
  }

  /** Drops what the senders send to the receivers, and optionally the way back too. */
  public Network.Cut cut(List<Member> senders, List<Member> receivers, boolean bothWays)
      throws IOException {
    return network.cut(hosts(senders), hosts(receivers), bothWays);
  }

  private static List<Host> hosts(List<Member> members) {
    return members.stream().map(member -> member.place().host()).toList();
  }

  Network network() {
    return network;
  }

  public Cores cores() {
    return cores;
  }

  /** Moves the embedded subscribers, and starts them there from now on. */
  void cores(Cores next) throws IOException {
    cores = next;
    for (Member member : members(Kind.EMBEDDED)) {
      member.takeCores();
    }
  }

  public Workload workload() {
    return layout.workload();
  }

  public List<Member> members(Kind... kinds) {
    return members.stream()
        .filter(member -> List.of(kinds).contains(member.place().kind()))
        .toList();
  }

  /** The members of each kind that it has. */
  public List<List<Member>> byKind() {
    return Stream.of(Kind.values()).map(this::members).filter(all -> !all.isEmpty()).toList();
  }

  public List<Member> subscribers() {
    return members(Kind.SIDECAR, Kind.EMBEDDED);
  }

  public Target target() {
    return layout.target(part.origins());
  }

  /** The HTTP interface of any member but an embedded one. */
  public NodeApi api(Member member) {
    return api(member.place());
  }

  /** The running origin that says it leads, if there is one. */
  public Optional<Member> leader() {
    return members(Kind.ORIGIN).stream()
        .filter(origin -> origin.running() && api(origin).leads())
        .findFirst();
  }

  /** Starts the origins and then the other servers, and waits until they are ready. */
  public void startServers() throws IOException {
    for (Kind kind : List.of(Kind.ORIGIN, Kind.RELAY, Kind.TABLE_SERVER)) {
      for (Member member : members(kind)) {
        member.start();
      }
      for (Member member : members(kind)) {
        if (!Waits.until(START_PATIENCE, () -> !member.alive() || api(member).ready())
            || !member.alive()) {
          throw new IOException(member.name() + " did not get ready; see " + log(member.place()));
        }
      }
    }
  }

  /** Starts the subscribers, with this pause after each. */
  public void startSubscribers(Duration stagger) throws IOException {
    for (Member member : subscribers()) {
      member.start();
      Waits.sleep(stagger);
    }
  }

  /** Waits until every subscriber has seen the end of the run and its table is recorded. */
  public void awaitEnd(Duration patience) {
    Waits.until(
        patience,
        () ->
            members(Kind.EMBEDDED).stream().noneMatch(Member::running)
                && readers.haveEnded()
                && probes.stream().allMatch(Future::isDone));
  }

  public void note(Event event) {
    recorder.add(event);
  }

  Process launch(Place place, boolean recovering, boolean spared) throws IOException {
    if (abandoned) {
      throw new IOException("the run was interrupted");
    }
    var launcher = new Launcher(layout, part.origins());
    List<String> jvm =
        spared
            ? Jvms.flags(place.kind().role())
            : layout.jvmFlags().getOrDefault(place.kind(), List.of());
    Process process = logged(launcher.command(place, jvm, cores.prefix(recovering)), place).start();
    process.getOutputStream().close();
    attachReader(place);
    return process;
  }

  private ProcessBuilder logged(List<String> command, Place place) {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log(place).toFile()));
  }

  private void attachReader(Place place) throws IOException {
    if (layout.sharedFolder(place) != null) {
      readers.start(
          place.name(), logged(new Launcher(layout, List.of()).readerCommand(place), place));
    }
  }

  /** The members that share their tables. */
  public List<Member> agents() {
    return layout.shared() == null ? List.of() : members(Kind.SIDECAR);
  }

  public long readerPid(Member agent) {
    return readers.pid(agent.name());
  }

  /** Replaces an agent's reader, as a deploy of a bidder does. */
  public void restartReader(Member agent) throws IOException {
    readers.end(agent.name(), Process::destroy);
    attachReader(agent.place());
  }

  /** Takes from a member that is down what a reboot would: an agent's reader and shared tables. */
  public void loseMemory(Member member) throws IOException {
    Path shared = layout.sharedFolder(member.place());
    if (shared != null) {
      readers.end(member.name(), Process::destroy);
      FileTrees.delete(shared);
    }
  }

  /** Keeps a trace of a life of one of the product's own processes. */
  void observe(Place place, Incarnation life) throws IOException {
    if (place.kind() == Kind.EMBEDDED) {
      return;
    }
    var trace = new Recorder(layout.traces(), place.kind().role(), place.name());
    ClockClient.follow(part.clock(), trace::add);
    if (place.kind() == Kind.SIDECAR && layout.shared() == null) {
      probes.add(
          CompletableFuture.runAsync(
                  new SidecarProbe(
                          layout.workload(), api(place), TableName.DEFAULT, trace, life::running)
                      ::run,
                  observers)
              .exceptionally(failure -> {
                note(new Stalled(Event.now(), "reading " + place.name() + " failed: " + failure));
                return null;
              }));
    }
    observers.submit(() -> {
      try (trace) {
        new Monitor(life.process().pid(), place.dir(), api(place), trace).run(USAGE_EVERY);
      }
      return null;
    });
  }

  private NodeApi api(Place place) {
    return Objects.requireNonNull(apis.get(place.name()));
  }

  private Path log(Place place) {
    return layout.out().resolve("logs").resolve(place.name() + ".log");
  }

  /** An interrupted run leaves no process behind, and none of its gigabytes. */
  private void abandon() {
    abandoned = true;
    killAll();
    try {
      layout.deleteData();
    } catch (IOException e) {
      System.err.println("could not delete all the data: " + e.getMessage());
    }
    Thread.startVirtualThread(Cluster::haltSoon);
  }

  /** A writer's own hook would wait minutes for answers from the origins that were just killed. */
  private static void haltSoon() {
    Waits.sleep(EXIT_PATIENCE);
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().halt(1);
  }

  private void killAll() {
    // Waiting for each in turn takes minutes when the others keep the cores from it.
    members.reversed().forEach(member -> member.signal(Process::destroyForcibly));
    members.reversed().forEach(member -> member.end(Process::destroyForcibly));
    readers.killAll();
  }

  @Override
  public void close() throws IOException {
    killAll();
    observers.close();
    apis.values().forEach(NodeApi::close);
    Runtime.getRuntime().removeShutdownHook(onShutdown);
    layout.deleteShared();
  }
}
