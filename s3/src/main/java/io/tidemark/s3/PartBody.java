package io.tidemark.s3;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import software.amazon.awssdk.core.sync.RequestBody;

/** The bytes of one request. They are held once, in small arrays, as a part may be 320 MiB. */
final class PartBody {
  private static final int PIECE_BYTES = 64 << 10;

  private final List<byte[]> pieces = new ArrayList<>();
  private int size;

  void write(byte[] bytes, int offset, int length) {
    for (int done = 0, step; done < length; done += step, size += step) {
      if (size % PIECE_BYTES == 0) {
        pieces.add(new byte[PIECE_BYTES]);
      }
      step = Math.min(length - done, PIECE_BYTES - size % PIECE_BYTES);
      System.arraycopy(bytes, offset + done, pieces.getLast(), size % PIECE_BYTES, step);
    }
  }

  int size() {
    return size;
  }

  private int filled(int piece) {
    return Math.min(PIECE_BYTES, size - piece * PIECE_BYTES);
  }

  /** In Base64. */
  String md5() {
    try {
      var md5 = MessageDigest.getInstance("MD5");
      for (int i = 0; i < pieces.size(); i++) {
        md5.update(pieces.get(i), 0, filled(i));
      }
      return Base64.getEncoder().encodeToString(md5.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  RequestBody body() {
    return RequestBody.fromContentProvider(this::open, size, "application/octet-stream");
  }

  private InputStream open() {
    var streams = new ArrayList<InputStream>();
    for (int i = 0; i < pieces.size(); i++) {
      streams.add(new ByteArrayInputStream(pieces.get(i), 0, filled(i)));
    }
    return new SequenceInputStream(Collections.enumeration(streams));
  }
}
