package io.tidemark.s3;

import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.WatchService;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** One bucket. */
final class S3FileSystem extends FileSystem {
  private static final S3Provider PROVIDER = new S3Provider();

  final Bucket bucket;

  S3FileSystem(Bucket bucket) {
    this.bucket = bucket;
  }

  @Override
  public Path getPath(String first, String... more) {
    String path = first + "/" + String.join("/", more);
    return new S3Path(
        this,
        first.startsWith("/"),
        Stream.of(path.split("/", -1)).filter(name -> !name.isEmpty()).toList());
  }

  @Override
  public FileSystemProvider provider() {
    return PROVIDER;
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public String getSeparator() {
    return "/";
  }

  @Override
  public Iterable<Path> getRootDirectories() {
    return List.of(getPath("/"));
  }

  @Override
  public Iterable<FileStore> getFileStores() {
    return List.of();
  }

  @Override
  public Set<String> supportedFileAttributeViews() {
    return Set.of("basic");
  }

  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }

  @Override
  public PathMatcher getPathMatcher(String pattern) {
    throw new UnsupportedOperationException();
  }

  @Override
  public UserPrincipalLookupService getUserPrincipalLookupService() {
    throw new UnsupportedOperationException();
  }

  @Override
  public WatchService newWatchService() {
    throw new UnsupportedOperationException();
  }
}
