package io.tidemark.sidecar.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static redis.clients.jedis.Protocol.Command.EXEC;
import static redis.clients.jedis.Protocol.Command.HGET;
import static redis.clients.jedis.Protocol.Command.MULTI;
import static redis.clients.jedis.Protocol.Command.SELECT;

import io.tidemark.client.FakeSubscriber;
import io.tidemark.client.Subscriber;
import io.tidemark.net.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.util.SafeEncoder;

class RedisTablesTest {
  private final FakeSubscriber users = new FakeSubscriber();
  private final FakeSubscriber spend = new FakeSubscriber();
  private final Subscriber host =
      FakeSubscriber.holding(Map.of("users", users, "spend", spend, "late", new FakeSubscriber()));
  private RedisServer server;

  @BeforeEach
  void start() throws IOException {
    users.publish(Map.of("k", Map.of("in", "users")));
    spend.publish(Map.of("k", Map.of("in", "spend")));
    server = new RedisServer(host, "127.0.0.1:0", null, false);
  }

  @AfterEach
  void stop() {
    server.close();
    host.close();
  }

  private Jedis connect(String name) {
    return new Jedis(
        "127.0.0.1",
        Address.parse(server.address()).port(),
        DefaultJedisClientConfig.builder().clientName(name).build());
  }

  @Test
  void selectChoosesATableAndEachAnswersOnceItIsReady() {
    try (Jedis redis = connect("bidder")) {
      redis.select(0);
      assertThat(redis.info()).contains("state:not_held", "tables:late,spend,users", "loading:0");
      assertThatThrownBy(() -> redis.hget("k", "in")).hasMessageStartingWith("NOTHELD");
      assertThatThrownBy(() -> redis.sendCommand(SELECT, "ids")).hasMessageStartingWith("NOTHELD");
      assertThatThrownBy(() -> redis.select(1)).hasMessageStartingWith("ERR");
      for (String table : List.of("users", "spend")) {
        redis.sendCommand(SELECT, table);
        assertThat(redis.hget("k", "in")).isEqualTo(table);
      }
      redis.sendCommand(SELECT, "late");
      assertThatThrownBy(() -> redis.hget("k", "in")).hasMessageStartingWith("LOADING");
    }
  }

  @Test
  void aClientsNameChoosesItsTableAndAWrongOneReadsNoOther() {
    try (Jedis redis = connect("bidder,table=spend,max-staleness-ms=500")) {
      assertThat(redis.hget("k", "in")).isEqualTo("spend");
      redis.clientSetname("stable=users");
      assertThat(redis.hget("k", "in")).isEqualTo("spend");
      redis.clientSetname("table=Spend");
      assertThatThrownBy(() -> redis.hget("k", "in")).hasMessageStartingWith("NOTHELD");
    }
  }

  @Test
  void selectZeroReturnsToTheTableInTheClientsName() {
    try (Jedis redis = connect("bidder,table=spend")) {
      redis.sendCommand(SELECT, "users");
      redis.select(0);
      assertThat(redis.hget("k", "in")).isEqualTo("spend");
      redis.clientSetname("bidder, table=users");
      assertThat(redis.hget("k", "in")).isEqualTo("users");
    }
  }

  @Test
  void aTransactionReadsOneTable() {
    try (Jedis redis = connect("table=users")) {
      redis.sendCommand(MULTI, new String[0]);
      redis.sendCommand(HGET, "k", "in");
      redis.sendCommand(SELECT, "spend");
      redis.sendCommand(HGET, "k", "in");
      assertThatThrownBy(() -> redis.sendCommand(EXEC, new String[0]))
          .hasMessageContaining("only one table");
      assertThat(redis.hget("k", "in")).isEqualTo("users");

      redis.sendCommand(MULTI, new String[0]);
      redis.sendCommand(SELECT, "spend");
      redis.sendCommand(HGET, "k", "in");
      assertThat(SafeEncoder.encodeObject(redis.sendCommand(EXEC, new String[0])))
          .isEqualTo(List.of("OK", "spend"));
    }
  }

  @Test
  void aQuotedInlineKeyIsRefusedAndNotReadAsMissing() throws Exception {
    try (var line =
        new Socket(InetAddress.getLoopbackAddress(), Address.parse(server.address()).port())) {
      line.getOutputStream().write("ECHO \"k\"\r\n".getBytes(UTF_8));
      assertThat(line.getInputStream().read()).isEqualTo('-');
    }
  }

  @Test
  void aDroppedTableIsNotHeld() {
    try (Jedis redis = connect("table=spend")) {
      spend.drop();
      assertThatThrownBy(() -> redis.exists("k"))
          .hasMessageStartingWith("NOTHELD")
          .hasMessageContaining("dropped");
    }
  }

  @Test
  void neitherWayReachesATableThatIsNotGranted() {
    var choice = new TableChoice(host, "users"::equals);
    assertThat(choice.readable()).containsExactly("users");
    assertThat(choice.select("users".getBytes(UTF_8)).table()).isSameAs(users);
    assertThatThrownBy(() -> choice.select("spend".getBytes(UTF_8)))
        .hasMessageStartingWith("NOPERM");
    assertThatThrownBy(choice.inName("table=spend".getBytes(UTF_8)).orElseThrow()::table)
        .hasMessageStartingWith("NOPERM");
  }
}
