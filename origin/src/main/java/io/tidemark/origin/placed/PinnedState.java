package io.tidemark.origin.placed;

import io.tidemark.core.Majority;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Builder;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.parts.Ask;
import io.tidemark.origin.parts.PartStatus;
import io.tidemark.origin.parts.ServerReply;
import io.tidemark.store.NotReadyException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One state of some parts, which their servers hold for this origin. They pause, the highest of
 * their positions is taken, and each goes to exactly there, pins its rows and goes on.
 */
final class PinnedState {
  private static final Duration PAUSING = Duration.ofMillis(400);
  static final Duration ANSWERING = Duration.ofSeconds(4);

  /** The servers that have given a part the same state. One that does so late is added. */
  record Agreed(ServerReply.Reached state, Set<ServerLink> growing) {

    /** On the loop only. */
    List<ServerLink> servers() {
      return List.copyOf(growing);
    }
  }

  /**
   * What to pin.
   *
   * @param atLeast the end of a batch
   * @param toRead whether it is for a read, for which one server of each part will do
   * @param staged see {@link Ask.Reach}
   * @param readers servers that must be among those that agree, as they build from it
   */
  record Wish(
      long version,
      Set<Integer> parts,
      long atLeast,
      boolean toRead,
      @Nullable ChunkId staged,
      List<Builder> readers) {
    /** All parts, each as a majority of its servers has it. */
    static Wish whole(long version, long atLeast, @Nullable ChunkId staged) {
      return new Wish(
          version,
          new TreeSet<>(IntStream.range(0, Placement.PARTS).boxed().toList()),
          atLeast,
          false,
          staged,
          List.of());
    }

    Wish readBy(List<Builder> builders) {
      return new Wish(version, parts, atLeast, toRead, staged, builders);
    }

    boolean isMetBy(int part, Collection<ServerLink> servers) {
      return servers.size() >= quorum()
          && readers.stream()
              .filter(reader -> reader.part() == part)
              .allMatch(reader ->
                  servers.stream()
                      .anyMatch(server -> server.node.name().equals(reader.server().name())));
    }

    int quorum() {
      return toRead ? 1 : Majority.of(Placement.COPIES);
    }

    boolean suits(PartStatus part) {
      return part.level()
          && part.anomalies().containsKey(version)
          && (staged == null || staged.equals(part.staged()));
    }
  }

  final long id;
  final long version;
  private final Env env;
  private final Wish wish;
  private final Map<Integer, List<ServerLink>> asked = new TreeMap<>();
  private final Map<Integer, Agreed> agreed = new TreeMap<>();
  private long position;
  private long seconds;

  private PinnedState(Env env, Wish wish) {
    this.env = env;
    this.wish = wish;
    version = wish.version;
    id = env.random().nextLong();
    position = wish.atLeast;
  }

  /** Pins a state, has it used, and lets go of it. */
  static <T> CompletableFuture<T> use(
      Env env, Servers servers, Wish wish, Function<PinnedState, CompletableFuture<T>> user) {
    var pin = new PinnedState(env, wish);
    for (int part : wish.parts) {
      List<ServerLink> loaded = servers.those(part, wish::suits);
      if (!wish.isMetBy(part, loaded)) {
        return CompletableFuture.failedFuture(
            new NotReadyException(
                "too few table servers have groups %s of version %d"
                    .formatted(Placement.groupsOf(part), wish.version)));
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
    return quorumOf(part, new Ask.Pause(id, part, version), ServerReply.Paused.class, _ -> true)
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
            part,
            new Ask.Reach(
                id, part, position, wish.toRead ? seconds : Ask.Reach.NO_READS, wish.staged),
            ServerReply.Reached.class,
            state -> state)
        .thenAccept(
            same -> agreed.put(part, new Agreed(same.values().iterator().next(), same.keySet())));
  }

  /** The first answers that are enough, and alike in what {@code gist} gives of them. */
  private <R extends ServerReply> CompletableFuture<Map<ServerLink, R>> quorumOf(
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
                          if (wish.isMetBy(part, same.keySet())) {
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

  <R extends ServerReply> CompletableFuture<R> ask(int part, Ask ask, Class<R> kind) {
    return within(ANSWERING, of(part).servers().getFirst().ask(ask, kind));
  }

  /** Every part's, which must add up to what its servers agreed on. */
  CompletableFuture<List<ServerReply.ShardsDigested>> digestShards() {
    List<CompletableFuture<ServerReply.ShardsDigested>> parts =
        agreed.keySet().stream()
            .map(part ->
                ask(part, new Ask.DigestShards(id, part), ServerReply.ShardsDigested.class)
                    .thenApply(own -> {
                      Decoder.require(
                          own.shards().stream()
                              .reduce(Digest.ZERO, Digest::plus)
                              .equals(of(part).state().digest()),
                          "a table server's shards do not add up");
                      return own;
                    }))
            .toList();
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
  }

  /** The sum of a digest that each part's servers agreed on. */
  Digest sum(Function<ServerReply.Reached, Digest> digest) {
    return agreed.values().stream()
        .map(Agreed::state)
        .map(digest)
        .reduce(Digest.ZERO, Digest::plus);
  }

  long position() {
    return position;
  }

  /** The Unix second by which its reads hide expired tags. */
  long seconds() {
    return seconds;
  }
}
