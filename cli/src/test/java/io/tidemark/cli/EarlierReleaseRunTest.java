package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.api.write.Erased;
import io.tidemark.client.http.Call;
import io.tidemark.core.Change;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.version.ChunkId;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Each story begins with a file of three lines, of which release 0.2.0 has saved the first. */
class EarlierReleaseRunTest extends WriteStory {
  /** That release leaves only a line's number, under a hash of all the bytes. */
  @BeforeEach
  void saveTheFirstLine(TestInfo test) throws Exception {
    byte[] digest =
        MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(append(feed, 3)));
    String run = Bookmark.OF_RUN + ChunkId.of(new Encoder().bytes(digest).string("").toBytes());
    List<Change> first = List.of(Change.increment(test.getDisplayName(), "n", 1));
    var write =
        new BookmarkedWrite(run, 1, BookmarkedWrite.Follows.of(null), "1", 1, Erased.ASK, first);
    origin.http().call(Call.post(BookmarkedWrite.PATH).body(Call.BINARY, write.toBytes()));
    assertThat(saved()).isEqualTo(1);
  }

  @Test
  void theSameBytesGoOn() {
    assertThat(load(feed).code()).isZero();
    assertThat(saved()).isEqualTo(3);
  }

  /** Nothing ties that run to other bytes, so the saved lines must be removed from them. */
  @Test
  void aMendedFileCannotBeResumed() throws Exception {
    Files.writeString(feed, line + line + line.replace("\"n\"", "\"mended\""));
    assertThat(origin.run("write", feed).code()).isOne();
    assertThat(load(feed, "--resume").code()).isOne();
    assertThat(saved()).isOne();
  }
}
