package io.tidemark.s3;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.FileSystemException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** Reads one version of an object. A broken connection is resumed where it broke. */
final class ObjectDownload implements SeekableByteChannel {
  /** The most that a reader which wants only a file's start is sent. */
  private static final int FIRST_BYTES = 64 << 10;

  private static final int RANGE_BYTES = 64 << 20;

  private final Bucket bucket;
  private final ObjectEntry object;
  private @Nullable ResponseInputStream<?> range;
  private long position;
  private long rangeEnd = -1;
  private boolean open = true;

  ObjectDownload(Bucket bucket, ObjectEntry object) {
    this.bucket = bucket;
    this.object = object;
  }

  /** The buffer must have an array. */
  @Override
  public int read(ByteBuffer into) throws IOException {
    if (position >= object.size()) {
      return -1;
    }
    for (int attempt = 1; ; attempt++) {
      InputStream in = range == null ? request(into.remaining()) : range;
      try {
        int count = in.read(into.array(), into.arrayOffset() + into.position(), into.remaining());
        if (count < 0) {
          throw new EOFException("the answer ended early");
        }
        if (position + count == rangeEnd) {
          in.close();
          range = null;
        }
        into.position(into.position() + count);
        position += count;
        return count;
      } catch (IOException | SdkException e) {
        abort();
        if (attempt == Bucket.ATTEMPTS) {
          throw new FileSystemException(
              bucket.url(object.key()), null, "the download keeps breaking: " + e.getMessage());
        }
      }
    }
  }

  private InputStream request(int wanted) throws IOException {
    rangeEnd =
        Math.min(
            object.size(),
            position + Math.max(wanted, position <= rangeEnd ? RANGE_BYTES : FIRST_BYTES));
    String bytes = "bytes=" + position + "-" + (rangeEnd - 1);
    var answer =
        bucket.call(
            object.key(),
            s3 ->
                s3.getObject(ask ->
                    ask.bucket(bucket.name).key(object.key()).range(bytes).ifMatch(object.tag())),
            this::isWhole);
    if (!Objects.equals(answer.response().contentLength(), rangeEnd - position)) {
      answer.abort();
      throw new FileSystemException(
          bucket.url(object.key()), null, "the store does not serve ranges");
    }
    range = answer;
    return answer;
  }

  /** A range must be of the size asked for, and out of an object of the size that was stated. */
  private boolean isWhole(ResponseInputStream<GetObjectResponse> answer) {
    Long length = answer.response().contentLength();
    String part = answer.response().contentRange();
    boolean whole =
        answer.response().sdkHttpResponse().statusCode() == HttpURLConnection.HTTP_PARTIAL
            ? Objects.equals(length, rangeEnd - position)
                && (part == null || part.endsWith("/" + object.size()) || part.endsWith("/*"))
            : length != null;
    if (!whole) {
      answer.abort();
    }
    return whole;
  }

  private void abort() {
    if (range != null) {
      range.abort();
      range = null;
    }
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public SeekableByteChannel position(long next) {
    abort();
    position = next;
    rangeEnd = -1;
    return this;
  }

  @Override
  public long size() {
    return object.size();
  }

  @Override
  public int write(ByteBuffer from) {
    throw new NonWritableChannelException();
  }

  @Override
  public SeekableByteChannel truncate(long size) {
    throw new NonWritableChannelException();
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    abort();
    open = false;
  }
}
