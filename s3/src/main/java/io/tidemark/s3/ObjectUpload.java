package io.tidemark.s3;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/**
 * An object on its way up, in parts that are sent while the next is written. Nothing of it can be
 * read until {@link #commit}. Closing it does nothing, as a writer that fails closes it too. For
 * one thread.
 */
public final class ObjectUpload extends OutputStream {
  private static final int PART_BYTES = 8 << 20;
  private static final int PARTS_AT_ONCE = 4;
  private static final Duration PART_TIME = Duration.ofSeconds(30);
  private static final String MARK = "tidemark-upload";

  private final Bucket bucket;
  private final String key;
  private final @Nullable String ifNoneMatch;

  private final List<Future<CompletedPart>> parts = new ArrayList<>();
  private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();
  private final String mark = UUID.randomUUID().toString();
  private PartBody buffer = new PartBody();
  private @Nullable String id;

  ObjectUpload(Bucket bucket, String key, boolean replace) {
    this.bucket = bucket;
    this.key = key;
    ifNoneMatch = replace ? null : "*";
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    buffer.write(bytes, offset, length);
    if (buffer.size() >= partBytes()) {
      sendPart();
      // The part that is being written counts too. With no room for two, each is sent in turn.
      int underWay =
          Math.clamp(Runtime.getRuntime().maxMemory() / 2 / partBytes() - 1, 0, PARTS_AT_ONCE);
      for (int i = Math.max(0, parts.size() - PARTS_AT_ONCE - 1);
          i < parts.size() - underWay;
          i++) {
        var _ = await(parts.get(i));
      }
    }
  }

  /** An object has at most 10,000 parts, which this stretches to 1.7 TB. */
  private int partBytes() {
    return PART_BYTES * (1 + parts.size() / 250);
  }

  private void sendPart() throws IOException {
    if (id == null) {
      id =
          bucket
              .call(
                  key,
                  s3 ->
                      s3.createMultipartUpload(
                          ask -> ask.bucket(bucket.name).key(key).metadata(Map.of(MARK, mark))),
                  it -> it.uploadId() != null)
              .uploadId();
    }
    String upload = id;
    int number = parts.size() + 1;
    PartBody part = buffer;
    buffer = new PartBody();
    var deadline = deadline(part);
    parts.add(
        senders.submit(() -> {
          var sent =
              bucket.call(
                  key,
                  s3 ->
                      s3.uploadPart(
                          ask ->
                              ask.bucket(bucket.name)
                                  .key(key)
                                  .uploadId(upload)
                                  .partNumber(number)
                                  .overrideConfiguration(deadline)
                                  .contentMD5(part.md5()),
                          part.body()),
                  it -> it.eTag() != null);
          return CompletedPart.builder().partNumber(number).eTag(sent.eTag()).build();
        }));
  }

  /**
   * Limits each attempt to send the bytes, to twice as long each time, so that a slow link gets
   * through. The limit ends a stalled write only on a virtual thread, such as a sender's.
   */
  private static Consumer<AwsRequestOverrideConfiguration.Builder> deadline(PartBody part) {
    Duration first = PART_TIME.multipliedBy(1 + part.size() / PART_BYTES);
    var attempts = new AtomicInteger();
    return limits -> limits.apiCallTimeout(first.multipliedBy(1L << attempts.getAndIncrement()));
  }

  private static <T> T await(Future<T> part) throws IOException {
    try {
      return part.get();
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the upload was interrupted", e);
    }
  }

  /** Makes the whole object appear. */
  public void commit() throws IOException {
    try {
      if (parts.isEmpty()) {
        sendWhole();
      } else {
        joinParts();
      }
    } catch (IOException e) {
      // After a lost answer, the store refuses the repeated request because the first succeeded.
      if (!isStored()) {
        throw e;
      }
    }
    id = null;
    bucket.forget(key);
  }

  private void sendWhole() throws IOException {
    PartBody all = buffer;
    var deadline = deadline(all);
    var _ =
        await(
            senders.submit(() ->
                bucket.call(
                    key,
                    s3 ->
                        s3.putObject(
                            ask ->
                                ask.bucket(bucket.name)
                                    .key(key)
                                    .ifNoneMatch(ifNoneMatch)
                                    .metadata(Map.of(MARK, mark))
                                    .overrideConfiguration(deadline)
                                    .contentMD5(all.md5()),
                            all.body()),
                    it -> it.eTag() != null)));
  }

  private void joinParts() throws IOException {
    if (buffer.size() > 0) {
      sendPart();
    }
    var sent = new ArrayList<CompletedPart>();
    for (var part : parts) {
      sent.add(await(part));
    }
    var _ =
        bucket.call(
            key,
            s3 ->
                s3.completeMultipartUpload(ask ->
                    ask.bucket(bucket.name)
                        .key(key)
                        .uploadId(id)
                        .ifNoneMatch(ifNoneMatch)
                        .multipartUpload(all -> all.parts(sent))),
            it -> it.eTag() != null);
  }

  private boolean isStored() {
    try {
      return bucket
          .head(key)
          .sdkHttpResponse()
          .matchingHeaders("x-amz-meta-" + MARK)
          .contains(mark);
    } catch (IOException unknown) {
      return false;
    }
  }

  /** Discards the parts, unless they were committed. */
  public void end() {
    senders.close();
    try {
      if (id != null) {
        bucket.call(
            key,
            s3 -> s3.abortMultipartUpload(ask -> ask.bucket(bucket.name).key(key).uploadId(id)));
      }
    } catch (IOException e) {
      // The failure that led here says more. Nobody can read the parts that are left.
    }
  }
}
