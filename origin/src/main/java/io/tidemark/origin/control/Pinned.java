package io.tidemark.origin.control;

import io.tidemark.core.digest.Digest;
import java.util.List;

/**
 * One agreed state of a version, which stays readable where its rows are until this is closed.
 *
 * @param id by which those who hold the rows find it
 * @param shards the digest of each
 */
public record Pinned(
    long id, long position, long rows, long rowBytes, List<Digest> shards, Runnable release)
    implements AutoCloseable {
  @Override
  public void close() {
    release.run();
  }
}
