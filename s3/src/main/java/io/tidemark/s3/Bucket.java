package io.tidemark.s3;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * One command's view of a bucket. It remembers each object as it first saw it, so that reads never
 * mix two versions. Safe on any thread.
 */
final class Bucket {
  static final int ATTEMPTS = 8;
  private static final int PRECONDITION_FAILED = 412;

  final String name;
  private final Map<String, Entry> seen = new ConcurrentHashMap<>();
  private @Nullable S3Client client;

  Bucket(String name) {
    this.name = name;
  }

  String url(String key) {
    return "s3://" + name + "/" + key;
  }

  /** The library finds the credentials, region and endpoint where AWS's own tools do. */
  private synchronized S3Client client() {
    if (client == null) {
      var builder =
          S3Client.builder()
              .region(region())
              // Uploads carry an MD5, which every store checks. Many refuse the newer checksums.
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .httpClientBuilder(UrlConnectionHttpClient.builder())
              .overrideConfiguration(
                  all -> all.retryStrategy(retry -> retry.maxAttempts(ATTEMPTS)));
      boolean amazon = builder.build().serviceClientConfiguration().endpointOverride().isEmpty();
      // Other stores seldom give each bucket a host name.
      client = builder.forcePathStyle(!amazon).crossRegionAccessEnabled(amazon).build();
    }
    return client;
  }

  private static Region region() {
    try {
      return new DefaultAwsRegionProviderChain().getRegion();
    } catch (SdkClientException unset) {
      return Region.US_EAST_1;
    }
  }

  /** Makes a request about a key. The library repeats one that may yet succeed. */
  <T> T call(String key, Function<S3Client, T> request) throws IOException {
    try {
      return request.apply(client());
    } catch (SdkException e) {
      boolean changed =
          e instanceof S3Exception refusal && refusal.statusCode() == PRECONDITION_FAILED;
      IOException failure =
          e instanceof NoSuchKeyException
              ? new NoSuchFileException(url(key))
              : new FileSystemException(
                  url(key),
                  null,
                  changed ? "it was written by another program meanwhile" : e.getMessage());
      failure.initCause(e);
      throw failure;
    }
  }

  Entry find(String key) throws IOException {
    Entry entry = key.isEmpty() ? Entry.folder(key) : seen.get(key);
    if (entry != null) {
      return entry;
    }
    IOException noObject = null;
    try {
      var head = call(key, s3 -> s3.headObject(ask -> ask.bucket(name).key(key)));
      entry = new Entry(key, head.contentLength(), head.eTag(), FileTime.from(head.lastModified()));
    } catch (IOException e) {
      // A grant for a prefix does not cover the key of that name, and AWS then answers 403.
      if (!(e.getCause() instanceof S3Exception refusal) || refusal.statusCode() / 100 != 4) {
        throw e;
      }
      noObject = e;
    }
    // Some tools mark a folder with an empty object of its name.
    if (entry == null || entry.size() == 0) {
      var first =
          call(
              key,
              s3 ->
                  s3.listObjectsV2(
                      ask -> ask.bucket(name).prefix(key + "/").delimiter("/").maxKeys(1)));
      if (!first.contents().isEmpty() || !first.commonPrefixes().isEmpty()) {
        entry = Entry.folder(key);
      }
    }
    if (entry == null) {
      throw Objects.requireNonNull(noObject);
    }
    return Objects.requireNonNullElse(seen.putIfAbsent(key, entry), entry);
  }

  /** The keys of the objects and folders directly in a folder. */
  Set<String> list(String folder) throws IOException {
    String prefix = folder.isEmpty() ? "" : folder + "/";
    var entries = new TreeMap<String, Entry>();
    var pages =
        call(
            folder,
            s3 ->
                s3
                    .listObjectsV2Paginator(ask -> ask.bucket(name).prefix(prefix).delimiter("/"))
                    .stream()
                    .toList());
    for (var object : pages.stream().flatMap(page -> page.contents().stream()).toList()) {
      if (!object.key().endsWith("/")) {
        entries.put(
            object.key(),
            new Entry(
                object.key(), object.size(), object.eTag(), FileTime.from(object.lastModified())));
      }
    }
    for (var inner : pages.stream().flatMap(page -> page.commonPrefixes().stream()).toList()) {
      String key = inner.prefix().substring(0, inner.prefix().length() - 1);
      Entry namesake = entries.put(key, Entry.folder(key));
      if (key.equals(prefix) || (namesake != null && namesake.size() > 0)) {
        throw new FileSystemException(
            url(inner.prefix()), null, "this folder has no name, or that of a file");
      }
    }
    entries.forEach(seen::putIfAbsent);
    return entries.keySet();
  }

  void delete(String key) throws IOException {
    var _ = call(key, s3 -> s3.deleteObject(ask -> ask.bucket(name).key(key)));
    forget(key);
  }

  /** For an object that this command has changed. */
  void forget(String key) {
    seen.remove(key);
  }
}
