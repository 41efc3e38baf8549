package io.tidemark.publish.build;

import io.tidemark.api.publish.Partitions;
import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.control.VersionView;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.work.RoomClaims;
import io.tidemark.publish.work.Workers;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** What the work on some groups' rows is done with, at an origin or on a table server. */
public interface RowSite {
  /** Those that it works on. Its log and its chunks may have no others. */
  Groups groups();

  VersionView versions();

  Log log();

  Chunks chunks();

  SourceState sources();

  /** What the origins have agreed about erased keys. */
  Erasures erased();

  /** A folder for spills. */
  Path scratch();

  Workers workers();

  /** Shared by the builds that go by one {@link VersionView#spareBytes}. */
  RoomClaims room();

  RowSite with(Workers others);

  RowSite with(Log other);

  /** For work that may concern any key. */
  default RowSite unsifted() {
    return with(log().unsifted());
  }

  default Catalog catalog() {
    return Objects.requireNonNull(versions().catalog(), "the cluster has not formed yet");
  }

  /** Those of its groups, in order. */
  default List<Integer> partitions() {
    return Partitions.in(groups());
  }
}
