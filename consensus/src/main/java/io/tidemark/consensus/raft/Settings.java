package io.tidemark.consensus.raft;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a member is told as it starts.
 *
 * @param founders the one, three or five that form the cluster, this member among them; none if it
 *     waits to be added. They count only until the log has a change of members
 * @param startWithout peers whose answer the start does not wait for. Saved writes that only they
 *     hold are lost
 */
public record Settings(String self, Members founders, Set<String> startWithout, Sizes sizes) {
  public static final long SNAPSHOT_BYTES = 64 << 20;

  public Settings {
    Set<String> names = founders.names();
    startWithout = Set.copyOf(startWithout);
    if (!names.isEmpty() && (!Set.of(1, 3, 5).contains(names.size()) || !names.contains(self))) {
      throw new IllegalArgumentException(
          "a cluster begins with one, three or five members, and %s must be one of them: %s"
              .formatted(self, names));
    }
    if (startWithout.contains(self)) {
      throw new IllegalArgumentException("only a peer can be started without: " + startWithout);
    }
  }

  /** With the usual sizes, and a snapshot each time that so much has been applied. */
  public Settings(String self, Members founders, Set<String> startWithout, long snapshotBytes) {
    this(self, founders, startWithout, Sizes.around(snapshotBytes));
  }

  /** For founders that are never dialled. */
  public Settings(String self, List<String> founders, Set<String> startWithout, Sizes sizes) {
    this(
        self,
        Members.founders(founders.stream().collect(toMap(name -> name, name -> name))),
        startWithout,
        sizes);
  }

  public Settings(
      String self, List<String> founders, Set<String> startWithout, long snapshotBytes) {
    this(self, founders, startWithout, Sizes.around(snapshotBytes));
  }

  /** See {@link Sizes#fittedToHeap}. */
  public Settings fittedToHeap(long heapBytes) {
    return new Settings(self, founders, startWithout, sizes.fittedToHeap(heapBytes));
  }

  /** Their addresses are still tried. */
  public Settings withoutFounders() {
    var addresses = new Members(0, founders.addresses(), Set.of(), Set.of(), false, Map.of());
    return new Settings(self, addresses, startWithout, sizes);
  }

  /** The founders' names, in order. */
  public List<String> members() {
    return List.copyOf(founders.voters());
  }
}
