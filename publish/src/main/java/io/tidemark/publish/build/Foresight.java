package io.tidemark.publish.build;

import io.tidemark.core.Cursors;
import io.tidemark.core.Holders;
import io.tidemark.core.SourcePast;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.VersionHistory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The cursors as a version's commit will leave them. A subscriber can be backed up as soon as it
 * serves the table, and the log would tell it only with the next change.
 */
final class Foresight {
  private Foresight() {}

  static Cursors of(Cursors now, long version, Terms terms, VersionHistory history) {
    long build = terms.rollbackOf() == 0 ? version : history.buildBehind(terms.rollbackOf());
    var sources = new TreeMap<String, Cursors.Source>();
    for (Cursors.Source source : now.sources()) {
      sources.put(source.name(), source.heldBy(source.holders().restored(build, version)));
    }
    Basis basis = terms.basis();
    Map<String, Long> stamp = basis == null ? null : basis.offsets();
    if (stamp != null && terms.rollbackOf() == 0) {
      stamp.forEach((name, offset) -> sources.putIfAbsent(name, started(name, offset, version)));
    }
    return now.withSources(List.copyOf(sources.values()));
  }

  private static Cursors.Source started(String name, long offset, long version) {
    var past = new SourcePast(0, List.of(), offset, Holders.from(version), offset, null);
    return new Cursors.Source(name, "", offset, -1, 0, false, "", "", List.of(), past);
  }
}
