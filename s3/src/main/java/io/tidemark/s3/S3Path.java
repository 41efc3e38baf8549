package io.tidemark.s3;

import java.net.URI;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** An object, or a prefix that stands for a folder. A relative one is only a list of names. */
public final class S3Path implements Path {
  private static final Pattern URL = Pattern.compile("(?is)s3[an]?://([^/]+)(.*)");

  private final S3FileSystem system;
  private final boolean absolute;
  private final List<String> names;

  S3Path(S3FileSystem system, boolean absolute, List<String> names) {
    this.system = system;
    this.absolute = absolute;
    this.names = List.copyOf(names);
  }

  /**
   * Empty unless it is {@code s3://BUCKET/KEY}, or Hadoop's spelling of that. It asks nothing yet.
   */
  public static Optional<Path> parse(String text) {
    Matcher url = URL.matcher(text);
    return url.matches()
        ? Optional.of(new S3FileSystem(new Bucket(url.group(1))).getPath("/" + url.group(2)))
        : Optional.empty();
  }

  /** Begins an object, which appears only if the upload is committed. */
  public ObjectUpload upload(boolean replace) {
    return new ObjectUpload(system.bucket, key(), replace);
  }

  Bucket bucket() {
    return system.bucket;
  }

  String key() {
    return String.join("/", names);
  }

  @Override
  public FileSystem getFileSystem() {
    return system;
  }

  @Override
  public boolean isAbsolute() {
    return absolute;
  }

  @Override
  public @Nullable Path getRoot() {
    return absolute ? system.getPath("/") : null;
  }

  @Override
  public @Nullable Path getFileName() {
    return names.isEmpty() ? null : getName(names.size() - 1);
  }

  @Override
  public @Nullable Path getParent() {
    return names.size() > (absolute ? 0 : 1)
        ? new S3Path(system, absolute, names.subList(0, names.size() - 1))
        : null;
  }

  @Override
  public int getNameCount() {
    return names.size();
  }

  @Override
  public Path getName(int index) {
    return subpath(index, index + 1);
  }

  @Override
  public Path subpath(int begin, int end) {
    return new S3Path(system, false, names.subList(begin, end));
  }

  @Override
  public boolean startsWith(Path other) {
    Path parent = getParent();
    return equals(other) || (parent != null && parent.startsWith(other));
  }

  @Override
  public boolean endsWith(Path other) {
    int begin = names.size() - other.getNameCount();
    return equals(other) || (begin >= 0 && subpath(begin, names.size()).equals(other));
  }

  /** Dots mean nothing in a key. */
  @Override
  public Path normalize() {
    return this;
  }

  @Override
  public Path resolve(Path other) {
    var all = new ArrayList<>(names);
    other.forEach(name -> all.add(name.toString()));
    return other.isAbsolute() ? other : new S3Path(system, absolute, all);
  }

  @Override
  public Path relativize(Path other) {
    if (!other.startsWith(this)) {
      throw new IllegalArgumentException(other + " is not in " + this);
    }
    return other.subpath(names.size(), other.getNameCount());
  }

  @Override
  public URI toUri() {
    return URI.create(
        "s3://" + system.bucket.name + "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(key()));
  }

  @Override
  public Path toAbsolutePath() {
    return new S3Path(system, true, names);
  }

  @Override
  public Path toRealPath(LinkOption... options) {
    return toAbsolutePath();
  }

  @Override
  public WatchKey register(
      WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int compareTo(Path other) {
    return toString().compareTo(other.toString());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof S3Path path && compareTo(path) == 0;
  }

  @Override
  public int hashCode() {
    return names.hashCode();
  }

  @Override
  public String toString() {
    return absolute ? system.bucket.url(key()) : key();
  }
}
