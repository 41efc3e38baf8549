package io.tidemark.publish.erasure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.core.Limits;
import io.tidemark.core.source.Unusable;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * {@link Mentions} of keys that are known only by their hashes: it hashes each stretch of a record
 * that could be one. For one thread.
 */
public final class HashedMentions {
  /** Bounds what this adds to a restore. A record of 100 bytes takes about a thousand. */
  private static final long MAX_HASHES = 20_000_000;

  private static final int LONGEST = 4 * Math.ceilDiv(Limits.KEY_BYTES, 3);
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+={0,2}");

  private final ErasureList list;
  private final KeyHash.Hasher hasher;
  private long hashesLeft;

  public HashedMentions(ErasureList list) {
    this(list, MAX_HASHES);
  }

  HashedMentions(ErasureList list, long maxHashes) {
    hashesLeft = maxHashes;
    this.list = list;
    hasher = list.hasher();
  }

  /** Errs towards yes, once too much has been hashed. */
  public boolean mayName(Unusable record) {
    return Mentions.isOpaque(record) || Mentions.anyText(record, this::hasKey);
  }

  private boolean hasKey(String text) {
    byte[] bytes = text.getBytes(ISO_8859_1);
    Matcher coded = BASE64.matcher(text);
    for (int start = 0; start < bytes.length; start++) {
      if (!Mentions.isEdge(text, start)) {
        continue;
      }
      int limit = Math.min(bytes.length, start + LONGEST);
      int codedEnd = coded.region(start, limit).lookingAt() ? coded.end() : start;
      for (int end = start + 1; end <= limit; end++) {
        if (Mentions.isEdge(text, end)) {
          byte[] word = Arrays.copyOfRange(bytes, start, end);
          boolean isCoded = end <= codedEnd && word.length % 4 == 0;
          if (isKey(word) || (isCoded && isKey(Base64.getDecoder().decode(word)))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean isKey(byte[] word) {
    return --hashesLeft < 0 || list.find(hasher.of(word)) != null;
  }
}
