package io.tidemark.rig.fleet;

import io.tidemark.rig.SubscriberMain;
import io.tidemark.rig.cluster.Host;
import io.tidemark.rig.cluster.Isolation;
import io.tidemark.rig.cluster.Jvms;
import io.tidemark.rig.fleet.Member.Kind;
import io.tidemark.rig.fleet.Member.Place;
import io.tidemark.rig.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Spells the command that starts a member on its host. */
record Launcher(Layout layout, List<Place> origins) {
  List<String> command(Place place, List<String> jvm, List<String> subscriberPrefix) {
    Host host = place.host();
    var arguments = new ArrayList<>(List.of("--name", place.name(), "--zone", place.zone()));
    arguments.addAll(
        List.of("--dir", place.dir().toString(), "--listen", host.listensOn() + ":" + host.port()));
    if (host.shared()) {
      arguments.add("--advertise=" + host.address());
    }
    arguments.addAll(place.flags());
    Path credentials = layout.credentials(place.kind().role());
    arguments.add(credentials == null ? "--insecure" : "--credentials=" + credentials);
    arguments.addAll(
        place.kind() == Kind.ORIGIN
            ? peers()
            : List.of("--origin", String.join(",", origins.stream().map(layout::url).toList())));
    arguments.addAll(layout.flags().getOrDefault(place.kind(), List.of()));
    List<String> command;
    if (place.kind() == Kind.EMBEDDED) {
      arguments.addAll(recording(place));
      command = new ArrayList<>(subscriberPrefix);
      command.addAll(Jvms.java(jvm, SubscriberMain.class.getName(), arguments));
    } else {
      arguments.addFirst(place.kind().role());
      arguments.addAll(List.of("--http", host.listensOn() + ":" + host.httpPort()));
      place.tables().forEach(table -> arguments.add("--table=" + table.nameAndSlice()));
      Path shared = layout.sharedFolder(place);
      if (shared != null) {
        arguments.add("--share=" + shared);
      }
      command = new ArrayList<>(Jvms.tidemark(jvm, arguments));
    }
    if (layout.cores().fair()) {
      command.addFirst("setsid");
    }
    return host.command(withOwnClock(place.name(), command));
  }

  /** That of the reader which attaches to an agent, and records under the agent's name. */
  List<String> readerCommand(Place agent) {
    var arguments =
        new ArrayList<>(
            List.of("--name", agent.name(), "--attach", "--dir=" + layout.sharedFolder(agent)));
    arguments.addAll(recording(agent));
    arguments.addAll(layout.flags().getOrDefault(Kind.EMBEDDED, List.of()));
    List<String> jvm = layout.jvmFlags().getOrDefault(Kind.EMBEDDED, List.of());
    return withOwnClock(
        agent.name() + " reader", Jvms.java(jvm, SubscriberMain.class.getName(), arguments));
  }

  private List<String> recording(Place place) {
    Workload workload = layout.workload();
    var flags =
        Stream.of(
            "--out=" + layout.traces(),
            "--seed=" + workload.seed(),
            "--rows=" + workload.rows(),
            "--shape=" + workload.shape(),
            "--expiry=" + workload.expiring());
    return Stream.concat(flags, place.tables().stream().map(table -> "--hold=" + table)).toList();
  }

  /**
   * Processes of one machine share a clock, which would hide any comparison of one node's time with
   * another's. The rig's own clock is a different one, and stays shared.
   */
  private static List<String> withOwnClock(String name, List<String> command) {
    int seconds = new SplittableRandom(name.hashCode()).nextInt(24 * 3600);
    var shifted = Stream.of("unshare", "--time", "--boottime", Integer.toString(seconds));
    return Isolation.inside() ? Stream.concat(shifted, command.stream()).toList() : command;
  }

  private List<String> peers() {
    String peers =
        origins.stream()
            .map(origin -> origin.name() + "=" + listen(origin))
            .collect(Collectors.joining(","));
    return origins.size() == 1 ? List.of() : List.of("--peers", peers);
  }

  private static String listen(Place place) {
    return place.host().address() + ":" + place.host().port();
  }
}
