package io.tidemark.s3;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * One command's view of a bucket. It remembers each object as it first saw it, so that reads never
 * mix two versions. Safe on any thread.
 */
final class Bucket {
  static final int ATTEMPTS = 8;
  private static final int FORBIDDEN = 403;
  private static final int PRECONDITION_FAILED = 412;
  private static final String REPLACED_CHARACTER = Character.toString(0xFFFD);

  final String name;
  private final Map<String, ObjectEntry> seen = new ConcurrentHashMap<>();
  private @Nullable S3Client client;

  Bucket(String name) {
    this.name = name;
  }

  String url(String key) {
    return "s3://" + name + "/" + key;
  }

  /** The library finds the region and endpoint where AWS's own tools do. */
  private synchronized S3Client client() {
    if (client == null) {
      var builder =
          S3Client.builder()
              .region(region())
              .credentialsProvider(ChosenCredentials.provider())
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
    // The AWS command line reads this variable, and the library does not.
    String preset = System.getenv().getOrDefault("AWS_DEFAULT_REGION", "");
    if (!preset.isEmpty() && SdkSystemSetting.AWS_REGION.getStringValue().isEmpty()) {
      return Region.of(preset);
    }
    try {
      return new DefaultAwsRegionProviderChain().getRegion();
    } catch (SdkClientException unset) {
      return Region.US_EAST_1;
    }
  }

  /** Makes a request about a key, whose status is all of its answer. */
  void call(String key, Function<S3Client, ?> request) throws IOException {
    var _ = call(key, request, _ -> true);
  }

  /**
   * Repeats a request until its answer is whole. The library takes an answer that broke off in its
   * headers for one with no fields, and gives up on one that broke off in its body.
   */
  <T> T call(String key, Function<S3Client, T> request, Predicate<T> isWhole) throws IOException {
    for (int attempt = 1; attempt <= ATTEMPTS; attempt++) {
      try {
        T answer = request.apply(client());
        if (isWhole.test(answer)) {
          return answer;
        }
      } catch (SdkException | UncheckedIOException | IllegalArgumentException e) {
        if (attempt == ATTEMPTS || !deservesAnotherAttempt(e)) {
          throw failure(key, e);
        }
      }
    }
    throw new FileSystemException(url(key), null, "the store's answers are incomplete");
  }

  private static boolean deservesAnotherAttempt(RuntimeException failure) {
    if (failure instanceof SdkException e && Objects.equals(e.numAttempts(), ATTEMPTS)) {
      return false;
    }
    return failure instanceof ApiCallTimeoutException
        || Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
            .anyMatch(Bucket::showsBrokenAnswer);
  }

  /** An answer can break off in its status, in a number or a date, or in its body. */
  private static boolean showsBrokenAnswer(Throwable cause) {
    return switch (cause) {
      case S3Exception refusal -> refusal.statusCode() < 100;
      case IllegalArgumentException _, DateTimeException _, IOException _, XMLStreamException _ ->
          true;
      default -> false;
    };
  }

  private IOException failure(String key, RuntimeException e) {
    int status = e instanceof S3Exception refusal ? refusal.statusCode() : 0;
    IOException failure =
        e instanceof NoSuchKeyException
            ? new NoSuchFileException(url(key))
            : switch (status) {
              case FORBIDDEN -> new AccessDeniedException(url(key), null, e.getMessage());
              case PRECONDITION_FAILED ->
                  new FileSystemException(
                      url(key), null, "it was written by another program meanwhile");
              default -> new FileSystemException(url(key), null, e.getMessage());
            };
    failure.initCause(e);
    return failure;
  }

  /**
   * Asks until two answers agree. The library cannot tell where headers end, so one that broke off
   * may give the start of a size, or lack a field.
   */
  HeadObjectResponse head(String key) throws IOException {
    var answers = new HashSet<List<Object>>();
    return call(
        key,
        s3 -> s3.headObject(ask -> ask.bucket(name).key(key)),
        it ->
            it.contentLength() != null
                && it.lastModified() != null
                && !answers.add(
                    List.of(it.contentLength(), String.valueOf(it.eTag()), it.metadata())));
  }

  ObjectEntry find(String key) throws IOException {
    ObjectEntry entry = key.isEmpty() ? ObjectEntry.folder(key) : seen.get(key);
    if (entry != null) {
      return entry;
    }
    IOException noObject = null;
    try {
      var head = head(key);
      entry = ObjectEntry.object(key, head.contentLength(), head.eTag(), head.lastModified());
    } catch (IOException e) {
      // A grant for a prefix does not cover the key of that name, and AWS then answers 403.
      if (!(e.getCause() instanceof S3Exception refusal) || refusal.statusCode() / 100 != 4) {
        throw e;
      }
      noObject = e;
    }
    if (pages(key + "/", true).stream().anyMatch(Bucket::hasEntries)) {
      entry = folderInPlaceOf(entry, key);
    }
    if (entry == null) {
      throw Objects.requireNonNull(noObject);
    }
    return Objects.requireNonNullElse(seen.putIfAbsent(key, entry), entry);
  }

  /** Some tools mark a folder with an empty object of its name. Any other namesake is ambiguous. */
  private ObjectEntry folderInPlaceOf(@Nullable ObjectEntry namesake, String key)
      throws IOException {
    if (key.isEmpty() || key.endsWith("/") || (namesake != null && namesake.size() > 0)) {
      throw new FileSystemException(
          url(key + "/"), null, "this folder has no name, or that of a file");
    }
    return ObjectEntry.folder(key);
  }

  /** A listing up to its stated end, or else up to its first entry. */
  private List<ListObjectsV2Response> pages(String prefix, boolean firstEntryOnly)
      throws IOException {
    var pages = new ArrayList<ListObjectsV2Response>();
    do {
      String token = pages.isEmpty() ? null : pages.getLast().nextContinuationToken();
      pages.add(
          call(
              prefix,
              s3 ->
                  s3.listObjectsV2(ask ->
                      ask.bucket(name)
                          .prefix(prefix)
                          .delimiter("/")
                          .encodingType(EncodingType.URL)
                          .maxKeys(firstEntryOnly ? 1 : null)
                          .continuationToken(token)),
              page ->
                  page.isTruncated() != null
                      && (!page.isTruncated()
                          || page.nextContinuationToken() != null
                          || (firstEntryOnly && hasEntries(page)))));
    } while (pages.getLast().isTruncated() && !(firstEntryOnly && hasEntries(pages.getLast())));
    return pages;
  }

  private static boolean hasEntries(ListObjectsV2Response page) {
    return !page.contents().isEmpty() || !page.commonPrefixes().isEmpty();
  }

  /** The keys of the objects and folders directly in a folder. */
  Set<String> list(String folder) throws IOException {
    String prefix = folder.isEmpty() ? "" : folder + "/";
    var entries = new TreeMap<String, ObjectEntry>();
    var pages = pages(prefix, false);
    if (folder.contains(REPLACED_CHARACTER) && pages.stream().noneMatch(Bucket::hasEntries)) {
      throw new FileSystemException(
          url(prefix), null, "the store cannot list a folder with such a character in its name");
    }
    for (var object : pages.stream().flatMap(page -> page.contents().stream()).toList()) {
      if (!object.key().endsWith("/")) {
        entries.put(
            object.key(),
            ObjectEntry.object(object.key(), object.size(), object.eTag(), object.lastModified()));
      }
    }
    for (var inner : pages.stream().flatMap(page -> page.commonPrefixes().stream()).toList()) {
      String key = inner.prefix().substring(0, inner.prefix().length() - 1);
      entries.put(key, folderInPlaceOf(entries.get(key), key));
    }
    entries.forEach(seen::putIfAbsent);
    return entries.keySet();
  }

  void delete(String key) throws IOException {
    call(key, s3 -> s3.deleteObject(ask -> ask.bucket(name).key(key)));
    forget(key);
  }

  /** For an object that this command has changed. */
  void forget(String key) {
    seen.remove(key);
  }
}
