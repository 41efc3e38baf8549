package io.tidemark.publish.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.core.source.Unusable;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MentionsTest {
  private static boolean names(String value, String key) {
    var record = new Unusable(0, 0, 1, "malformed", "changes[1]: no", null, value.getBytes(UTF_8));
    var mentions = new Mentions(Stream.of(record));
    mentions.seek(key.getBytes(UTF_8));
    ErasureList none = ErasureList.empty(new UUID(1, 2));
    var erased = new ErasureList.Entry(none.hasher().of(key.getBytes(UTF_8)), 1);
    assertThat(new HashedMentions(none.with(List.of(erased), 1)).mayName(record))
        .as("by its hash")
        .isEqualTo(mentions.names(record));
    return mentions.names(record);
  }

  @Test
  void aKeyIsFoundHoweverJsonSpellsIt() {
    assertThat(names("{\"key\": \"user-1\", broken", "user-1")).isTrue();
    assertThat(names("{\"key\": \"Zo\\u00eb\\/\\\"x\"", "Zo\u00eb/\"x")).isTrue();
    assertThat(names("{\"key\": {\"base64\": \"dXNlci0x\"}", "user-1")).isTrue();
  }

  @Test
  void anAmountOrTheIndexInAnErrorIsNoKey() {
    String increment = "{\"op\": \"increment\", \"key\": %s, \"name\": \"n\", \"by\": %d}";
    assertThat(names(increment.formatted("\"u\"", 1), "1")).isFalse();
    assertThat(names(increment.formatted("1", 1), "1")).isTrue();
    assertThat(names(increment.formatted("\"u\"", 4711), "4711")).isTrue();
    assertThat(names("{\"op\": \"edit\", \"by\": 1}", "1")).isTrue();
  }

  @Test
  void aLongerKeyIsSomeoneElses() {
    assertThat(names("{\"key\": \"user-17\", broken", "user-1")).isFalse();
  }

  @Test
  void aKeyIsFoundInAUrl() {
    assertThat(names("?q=uid%3Duser-1%26x", "user-1")).isTrue();
    assertThat(names("?q=uid%253DZo%25C3%25AB%2540x", "Zo\u00eb@x")).isTrue();
    assertThat(names("?q=a+b%2Bc", "a b+c")).isTrue();
    assertThat(names("?q=uid%3Duser-17", "user-1")).isFalse();
  }

  @Test
  void aFeedsMessageIsSearchedButNotOneOfTheOrigins() {
    var told = new Unusable(0, 0, 1, "bad", "17 has a bad birthday", null, null);
    var mentions = new Mentions(Stream.of(told));
    mentions.seek("17".getBytes(UTF_8));
    assertThat(mentions.names(told)).isTrue();
    assertThat(mentions.names(Unusable.notKept(0, 16, 17))).isFalse();
    assertThat(told.redacted().mayQuote()).isFalse();
  }
}
