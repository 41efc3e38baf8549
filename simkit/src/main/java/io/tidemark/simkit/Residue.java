package io.tidemark.simkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import java.util.List;

/** Reads a file as an auditor would: every byte, and whatever zstd can unpack. */
public final class Residue {
  private static final String ZSTD_MAGIC = "(\u00b5/\u00fd";

  private Residue() {}

  public static boolean holds(byte[] bytes, List<String> words) {
    String text = new String(bytes, ISO_8859_1);
    for (int at = text.indexOf(ZSTD_MAGIC); at >= 0; at = text.indexOf(ZSTD_MAGIC, at + 1)) {
      if (holds(unpack(bytes, at), words)) {
        return true;
      }
    }
    return words.stream().anyMatch(text::contains);
  }

  private static byte[] unpack(byte[] bytes, int at) {
    try {
      int length = (int) Zstd.findFrameCompressedSize(bytes, at, bytes.length - at);
      byte[] frame = Arrays.copyOfRange(bytes, at, at + length);
      long size = Zstd.getFrameContentSize(frame);
      return Zstd.decompress(frame, size < 0 || size > 1 << 28 ? 1 << 24 : (int) size);
    } catch (ZstdException _) {
      return new byte[0];
    }
  }
}
