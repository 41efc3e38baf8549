package io.tidemark.origin.placed;

import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.parts.Ask;
import io.tidemark.origin.parts.Reply;
import io.tidemark.store.NotReadyException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One state of some parts, which their servers hold for this origin. They pause, the highest of
 * their positions is taken, and each goes to exactly there, pins its rows and goes on.
 */
final class PinnedState {
  private static final Duration PAUSING = Duration.ofMillis(400);
  static final Duration ANSWERING = Duration.ofSeconds(4);

  /** A part's state, and the servers that have said so. */
  record Agreed(Reply.Reached state, List<ServerLink> servers) {}

  final long id;
  final long version;
  private final Env env;
  private final int quorum;
  private final Map<Integer, List<ServerLink>> asked = new TreeMap<>();
  private final Map<Integer, Agreed> agreed = new TreeMap<>();
  private long position;
  private long seconds;

  private PinnedState(Env env, long version, int quorum, long atLeast) {
    this.env = env;
    this.version = version;
    this.quorum = quorum;
    id = env.random().nextLong();
    position = atLeast;
  }

  /**
   * Pins a state, has it used, and lets go of it.
   *
   * @param quorum how many servers of each part must have the same digest there
   * @param atLeast the end of a batch
   */
  static <T> CompletableFuture<T> use(
      Env env,
      Servers servers,
      long version,
      Set<Integer> parts,
      int quorum,
      long atLeast,
      Function<PinnedState, CompletableFuture<T>> user) {
    var pin = new PinnedState(env, version, quorum, atLeast);
    for (int part : parts) {
      List<ServerLink> loaded =
          servers.those(
              part, standing -> standing.level() && standing.anomalies().containsKey(version));
      if (loaded.size() < quorum) {
        return CompletableFuture.failedFuture(
            new NotReadyException(
                "too few table servers have groups %s of version %d"
                    .formatted(Placement.groupsOf(part), version)));
      }
      pin.asked.put(part, loaded);
    }
    return pin.forEachPart(PAUSING, pin::pause)
        .thenCompose(_ -> pin.forEachPart(ANSWERING, pin::reach))
        .thenCompose(_ -> user.apply(pin))
        .whenCompleteAsync(
            (_, _) -> pin.servers().forEach(server -> server.tell(new Ask.End(pin.id))),
            env.loop());
  }

  private CompletableFuture<?> forEachPart(
      Duration limit, Function<Integer, CompletableFuture<?>> step) {
    return within(
        limit,
        CompletableFuture.allOf(
            asked.keySet().stream().map(step).toArray(CompletableFuture<?>[]::new)));
  }

  /** A server that answers after the quorum may be further on, and then drops out. */
  private CompletableFuture<?> pause(int part) {
    return quorumOf(part, new Ask.Pause(id, part, version), Reply.Paused.class, _ -> true)
        .thenAccept(answers ->
            answers
                .values()
                .forEach(paused -> {
                  position = Math.max(position, paused.position());
                  seconds = Math.max(seconds, paused.seconds());
                }));
  }

  private CompletableFuture<?> reach(int part) {
    return quorumOf(
            part, new Ask.Reach(id, part, position, seconds), Reply.Reached.class, state -> state)
        .thenAccept(same ->
            agreed.put(
                part, new Agreed(same.values().iterator().next(), List.copyOf(same.keySet()))));
  }

  /** The first answers that are enough, and alike in what {@code gist} gives of them. */
  private <R extends Reply> CompletableFuture<Map<ServerLink, R>> quorumOf(
      int part, Ask ask, Class<R> kind, Function<R, ?> gist) {
    var result = new CompletableFuture<Map<ServerLink, R>>();
    var alike = new HashMap<Object, Map<ServerLink, R>>();
    CompletableFuture.allOf(
            Objects.requireNonNull(asked.get(part)).stream()
                .map(server ->
                    server
                        .ask(ask, kind)
                        .thenAccept(answer -> {
                          Map<ServerLink, R> same =
                              alike.computeIfAbsent(gist.apply(answer), _ -> new LinkedHashMap<>());
                          same.put(server, answer);
                          if (same.size() == quorum) {
                            result.complete(same);
                          }
                        }))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, failure) ->
            result.completeExceptionally(
                failure != null
                    ? failure
                    : new NotReadyException(
                        "the table servers of groups %s disagree"
                            .formatted(Placement.groupsOf(part)))));
    return result;
  }

  /** The same, but it fails once the time has passed. */
  <T> CompletableFuture<T> within(Duration limit, CompletableFuture<T> work) {
    Loop.Timer timer =
        env.loop()
            .schedule(
                limit,
                () ->
                    work.completeExceptionally(
                        new NotReadyException("the table servers did not answer in time")));
    return work.whenComplete((_, _) -> timer.cancel());
  }

  /** Every one that may hold something for it. */
  List<ServerLink> servers() {
    return asked.values().stream().flatMap(List::stream).distinct().toList();
  }

  Agreed of(int part) {
    return Objects.requireNonNull(agreed.get(part));
  }

  <R extends Reply> CompletableFuture<R> ask(int part, Ask ask, Class<R> kind) {
    return within(ANSWERING, of(part).servers().getFirst().ask(ask, kind));
  }

  long position() {
    return position;
  }

  /** The Unix second by which its reads hide expired tags. */
  long seconds() {
    return seconds;
  }
}
