package io.tidemark.rig.fleet;

import io.tidemark.rig.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a local cluster.
 *
 * @param out the folder for traces and logs
 * @param work the folder for the nodes' data
 * @param flags more flags for each kind of member
 * @param jvmFlags the JVM flags for each kind of member
 */
public record Layout(
    Map<Member.Kind, Integer> counts,
    int zones,
    boolean tls,
    Workload workload,
    Path out,
    Path work,
    Map<Member.Kind, List<String>> flags,
    Map<Member.Kind, List<String>> jvmFlags) {
  /** The folder of credentials for a role, or null without TLS. */
  @Nullable Path credentials(String role) {
    return tls ? work.resolve("pki").resolve(role) : null;
  }

  int count(Member.Kind kind) {
    return counts.getOrDefault(kind, 0);
  }
}
