package io.tidemark.origin.placed;

import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.FeatureGate;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.parts.Ask;
import io.tidemark.origin.parts.PartStatus;
import io.tidemark.origin.parts.ServerReply;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The table servers that have a link to this origin. It keeps them told of the control state. */
final class Servers {
  private final Env env;
  private final ControlState state;
  private final Map<String, ServerLink> links = new ConcurrentSkipListMap<>();

  /** By name, when each that has no link was last heard. */
  private final Map<String, Long> lostNanos = new ConcurrentHashMap<>();

  /** By name, as each last stated it. */
  private final Map<String, NodeInfo> builds = new ConcurrentHashMap<>();

  private final Map<ServerLink, Ask.Follow> told = new HashMap<>();
  private final long startedNanos;
  private ControlState.@Nullable Applied encoded;
  private Ask.@Nullable Follow word;

  Servers(Env env, ControlState state) {
    this.env = env;
    this.state = state;
    startedNanos = env.clock().nanos();
  }

  void listen() {
    env.network().listen(Plane.ROWS, this::accept);
  }

  private Link.Receiver accept(Link link) {
    return new Link.Receiver() {
      private @Nullable ServerLink server;

      @Override
      public void onFrame(byte[] frame) {
        var sent = ServerReply.Sent.fromBytes(frame);
        if (server != null) {
          server.onReply(sent);
        } else if (sent.reply() instanceof ServerReply.Hello(Node node, NodeInfo build)
            && node.role() == Role.TABLE_SERVER
            && link.peerMayBe(node)) {
          builds.put(node.name(), build);
          server = greet(node, link);
        } else {
          throw new MalformedException(
              "only a table server may use this plane, under its own name");
        }
      }

      @Override
      public void onProgress() {
        Optional.ofNullable(server).ifPresent(ServerLink::onHeard);
      }

      @Override
      public void onClose(String reason) {
        Optional.ofNullable(server).ifPresent(Servers.this::drop);
      }
    };
  }

  /** A name has one link, or a frozen process and its successor would count as two copies. */
  private ServerLink greet(Node node, Link link) {
    Optional.ofNullable(links.get(node.name())).ifPresent(this::drop);
    var server = new ServerLink(env.clock(), node, link, this::epoch);
    links.put(node.name(), server);
    lostNanos.remove(node.name());
    return server;
  }

  private long epoch() {
    return state.catalogPoint().epoch();
  }

  private void drop(ServerLink server) {
    if (links.remove(server.node.name(), server)) {
      lostNanos.put(server.node.name(), server.heardNanos());
    }
    told.remove(server);
    server.close();
  }

  /** Sends the control state to those that lack it. Only for an origin that has caught up. */
  void brief() {
    ControlState.Applied now = state.applied();
    Catalog catalog = now.catalog();
    if (catalog == null) {
      return;
    }
    if (encoded == null || encoded.commands() != now.commands()) {
      encoded = now;
      var next = new Ask.Follow(catalog.history(), now.commands(), now.control().forTableServers());
      if (word == null
          || !word.history().equals(next.history())
          || !Arrays.equals(word.control(), next.control())) {
        word = next;
      }
    }
    Ask.Follow newest = Objects.requireNonNull(word);
    for (ServerLink server : links.values()) {
      if (!newest.equals(told.put(server, newest))) {
        server.tell(newest);
      }
    }
  }

  void dropSilent() {
    links.values().stream()
        .filter(server -> silence(server.node.name()).compareTo(Sighting.SILENCE) > 0)
        .toList()
        .forEach(this::drop);
    Placement now = placement();
    lostNanos
        .keySet()
        .removeIf(name -> !now.nodes().containsKey(name) && !now.removed().contains(name));
    builds.keySet().removeIf(name -> !links.containsKey(name) && !lostNanos.containsKey(name));
  }

  /** Each that has a link or a part. */
  List<FeatureGate.TableServer> builds() {
    return Stream.concat(links.keySet().stream(), placement().nodes().keySet().stream())
        .distinct()
        .map(name -> new FeatureGate.TableServer(name, builds.get(name), silence(name)))
        .toList();
  }

  /** For how long this origin has not heard a server. Safe on any thread, as is all below. */
  Duration silence(String name) {
    ServerLink server = links.get(name);
    return Duration.ofNanos(
        env.clock().nanos()
            - (server != null ? server.heardNanos() : lostNanos.getOrDefault(name, startedNanos)));
  }

  Placement placement() {
    return state.control().roster().placement();
  }

  Collection<ServerLink> all() {
    return links.values();
  }

  Optional<ServerLink> heard(String name) {
    return Optional.ofNullable(links.get(name)).filter(ServerLink::isHeard);
  }

  /**
   * Those with a part that have not answered since this server called. One that was switched off
   * just before would still be believed.
   */
  List<String> silentFor(ServerLink caller) {
    return placement().nodes().keySet().stream()
        .filter(
            name -> heard(name).filter(other -> other.heardNanos() >= caller.openedNanos).isEmpty())
        .toList();
  }

  Optional<PartStatus> standing(String name, int part) {
    return heard(name).flatMap(server -> server.standing(part));
  }

  /** What those of a part's own servers say that are heard. One that is joining has no say. */
  Stream<PartStatus> standings(Placement.Part part) {
    return part.servers().stream().flatMap(name -> standing(name, part.index()).stream());
  }

  /** Whether a majority of the part's servers is heard, and stands like this. */
  boolean isMajority(Placement.Part part, Predicate<PartStatus> test) {
    return part.isMajority(name -> standing(name, part.index()).filter(test).isPresent());
  }

  /** Those of a part's own servers that stand like this; none if it is not placed yet. */
  List<ServerLink> those(int part, Predicate<PartStatus> test) {
    return placement().parts().stream()
        .filter(each -> each.index() == part)
        .flatMap(each -> each.servers().stream())
        .flatMap(name -> heard(name).stream())
        .filter(server -> server.standing(part).filter(test).isPresent())
        .toList();
  }

  void close() {
    List.copyOf(links.values()).forEach(this::drop);
  }
}
