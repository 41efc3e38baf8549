package io.tidemark.origin.tables;

import io.tidemark.core.Tags;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One state of the live version, for one read. For one thread at a time. */
public interface ReadState extends AutoCloseable {
  long version();

  long position();

  /** The Unix second by which it hides expired tags. */
  long time();

  /** The rows of some of the keys that it was made for, with null for each that has none. */
  List<@Nullable Tags> rows(List<byte[]> keys);

  @Override
  void close();
}
