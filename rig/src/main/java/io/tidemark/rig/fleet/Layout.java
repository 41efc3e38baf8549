package io.tidemark.rig.fleet;

import io.tidemark.net.FileTrees;
import io.tidemark.rig.roles.Target;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a local cluster.
 *
 * @param pki the folder of credentials, which are made if it is absent; null for no TLS
 * @param out the folder for traces and logs
 * @param work the folder for the origins' data
 * @param fleetWork the folder for the other nodes' data
 * @param shared a folder on a tmpfs. With one, the sidecars are agents, each with an attached
 *     reader
 * @param flags more flags for each kind of member
 * @param jvmFlags the JVM flags for each kind of member
 * @param cores where embedded subscribers run at first
 */
public record Layout(
    Map<Member.Kind, Integer> counts,
    int zones,
    @Nullable Path pki,
    Workload workload,
    Path out,
    Path work,
    Path fleetWork,
    @Nullable Path shared,
    Map<Member.Kind, List<String>> flags,
    Map<Member.Kind, List<String>> jvmFlags,
    Cores cores) {
  /** The folder of credentials for a role, or null without TLS. */
  @Nullable Path credentials(String role) {
    return pki == null ? null : pki.resolve(role);
  }

  public Path traces() {
    return out.resolve("traces");
  }

  String url(Member.Place place) {
    return (pki != null ? "https://" : "http://")
        + place.host().address()
        + ":"
        + place.host().httpPort();
  }

  /** How the driver reaches these origins. */
  public Target target(List<Member.Place> origins) {
    return new Target(origins.stream().map(this::url).toList(), credentials("driver"));
  }

  public Path dataFolder(Member.Kind kind, String name) {
    return (kind == Member.Kind.ORIGIN ? work : fleetWork).resolve(name).resolve("data");
  }

  /** Where a member shares its tables; null unless it is an agent. */
  @Nullable Path sharedFolder(Member.Place place) {
    return shared == null || place.kind() != Member.Kind.SIDECAR
        ? null
        : shared.resolve(place.name());
  }

  void deleteShared() throws IOException {
    if (shared != null) {
      FileTrees.delete(shared);
    }
  }

  /** Deletes all the nodes' data. */
  void deleteData() throws IOException {
    FileTrees.delete(work);
    FileTrees.delete(fleetWork);
    deleteShared();
  }

  int count(Member.Kind kind) {
    return counts.getOrDefault(kind, 0);
  }
}
