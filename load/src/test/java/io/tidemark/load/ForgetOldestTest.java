package io.tidemark.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.EvictedNames;
import io.tidemark.client.write.Carrier;
import io.tidemark.core.codec.Encoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForgetOldestTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theAnswerIsKeptOnlyOnceEveryEvictionLeavesAHash(boolean hashesAll) {
    var trusted = new Encoder().bool(false);
    String note = EvictedNames.of(EvictedNames.TRUSTED).toNote();
    new Bookmark(1, note, 0, false, false, false, false, false).encode(trusted);
    Carrier origins = (_, _, _) -> CompletableFuture.completedFuture(trusted.toBytes());
    var opened = new ArrayList<String>();
    var bookmarks =
        new LoadBookmarks(
            "new",
            name -> {
              opened.add(name);
              return new BookmarkClient(origins, Duration.ofMinutes(1), name);
            },
            List::of,
            /* forgetsOldest= */ true);

    bookmarks.requireAllRecorded(new Bookmark(9, null, 9, false, false, false, true, hashesAll));

    assertThat(opened.contains(EvictedNames.TRUSTED)).isEqualTo(hashesAll);
  }
}
