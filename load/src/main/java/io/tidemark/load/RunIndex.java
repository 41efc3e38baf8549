package io.tidemark.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.write.Bookmark;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Encoder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the bookmarks of the inputs under one {@code --name}. */
public record RunIndex(String name, Function<String, Marker> markers) {
  public String ofRun(byte[] digest) {
    return bookmark(Bookmark.OF_RUN, digest);
  }

  public String ofFollower(Path real) {
    return bookmark(Bookmark.OF_FILE, real.toString().getBytes(UTF_8));
  }

  /** Says that this file is followed through that link. */
  void addLink(Path link, Path target) {
    links().put(key(target), ofFollower(link), _ -> true);
  }

  /** The bookmark of the last follower whose link has led to this file. */
  @Nullable String ofFollowerThroughLink(Path target) {
    return links().get(key(target));
  }

  private Directory links() {
    return new Directory("links/", markers);
  }

  private long key(Path target) {
    return key(target.toString().getBytes(UTF_8));
  }

  long key(byte[] trait) {
    return id(trait).a();
  }

  private String bookmark(String kind, byte[] input) {
    return kind + id(input);
  }

  private ChunkId id(byte[] input) {
    return ChunkId.of(new Encoder().bytes(input).string(name).toBytes());
  }

  public Relatives relatives(Spool input) {
    return new Relatives(markers.apply(bookmark("start/", input.first())));
  }

  public EarlierRuns earlier(Spool input, @Nullable Path path) throws IOException {
    return new EarlierRuns(input, traits(input, path), name, markers);
  }

  /** Whether a run is known at the path, or with the first change. It needs no more input. */
  boolean hasAny(Spool start, Path path) throws IOException {
    return !relatives(start).list().isEmpty() || !earlier(start, path).near().isEmpty();
  }

  private static List<byte[]> traits(Spool input, @Nullable Path path) {
    return path == null
        ? List.of(input.first())
        : List.of(path.normalize().toString().getBytes(UTF_8), input.first());
  }
}
