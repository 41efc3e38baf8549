package io.tidemark.sidecar.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.FakeSubscriber;
import io.tidemark.core.Change;
import io.tidemark.net.Address;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.util.SafeEncoder;

/** Needs {@code redis-cli} and Debian's {@code python3-redis} for the tests that name them. */
class RedisServerTest {
  private final FakeSubscriber table = new FakeSubscriber();
  private RedisServer server;
  private int port;

  @BeforeEach
  void start() throws IOException {
    server = new RedisServer(table, "127.0.0.1:0", null, false);
    port = Address.parse(server.address()).port();
  }

  @AfterEach
  void stop() {
    server.close();
    table.close();
  }

  private void publish() {
    table.publish(
        Map.of(
            "a",
            Map.of("seen", "1", "é\r\n", "x".repeat(9000)),
            "b",
            Map.of("seen", "1"),
            "empty",
            Map.of()));
  }

  @Test
  void jedisReadsDeadlinesAndNothingPastThem() {
    publish();
    table.apply(
        Change.increment("a", "cap", 1).withTtl(Duration.ofSeconds(60)),
        Change.put("c", Map.of("x", "")).withTtl(Duration.ofSeconds(60)));
    try (var redis = new Jedis("127.0.0.1", port);
        var view = table.view()) {
      assertThat(redis.hexpireTime("a", "cap")).containsExactly(view.time() + 60);
      table.advance(Duration.ofSeconds(59));
      assertThat(redis.httl("a", "cap", "seen", "none")).containsExactly(1L, -1L, -2L);
      table.advance(Duration.ofSeconds(1));
      assertThat(redis.hget("a", "cap")).isNull();
      assertThat(redis.hlen("a")).isEqualTo(2);
      assertThat(redis.httl("c", "x")).containsExactly(-2L);
      assertThat(redis.exists("c")).isFalse();
    }
  }

  /** Jedis takes any byte for a digit, so it cannot show this. */
  @Test
  void aNegativeNumberHasItsSign() throws IOException {
    publish();
    assertThat(raw("HTTL b FIELDS 2 seen none\r\nQUIT\r\n"))
        .isEqualTo("*2\r\n:-1\r\n:-2\r\n+OK\r\n");
  }

  @Test
  void jedisReadsRowsAsHashes() {
    try (var redis = new Jedis("127.0.0.1", port)) {
      assertThatThrownBy(() -> redis.hget("a", "seen")).hasMessageStartingWith("LOADING");
      publish();
      assertThat(redis.hget("a", "seen")).isEqualTo("1");
      assertThat(redis.hmget("a", "none", "é\r\n")).containsExactly(null, "x".repeat(9000));
      assertThat(redis.hgetAll("a")).containsOnlyKeys("seen", "é\r\n");
      assertThat(redis.hgetAll("nobody")).isEmpty();
      assertThat(redis.hexists("b", "seen")).isTrue();
      assertThat(redis.exists("a", "empty", "nobody")).isEqualTo(2);
      assertThat(redis.info()).contains("version:1\r\n", "position:0\r\n", "staleness_ms:0\r\n");
      assertThatThrownBy(() -> redis.hset("a", "seen", "2")).hasMessageStartingWith("READONLY");
    }
  }

  @Test
  void jedisGetsARowWithItsStalenessInOneCommand() {
    publish();
    table.staleness(Duration.ofMillis(249)); // Allowing for drift rounds it up.;
    try (var redis = new Jedis("127.0.0.1", port)) {
      assertThat(send(redis, "tm.hgetall", "b"))
          .isEqualTo(List.of(1L, 0L, 250L, List.of("seen", "1")));
      assertThat(send(redis, "TM.HGETALL", "empty")).isEqualTo(List.of(1L, 0L, 250L, List.of()));
      assertThat(send(redis, "TM.HGETALL", "nobody")).isEqualTo(Arrays.asList(1L, 0L, 250L, null));
      assertThat(send(redis, "TM.HMGET", "b", "none", "seen"))
          .isEqualTo(List.of(1L, 0L, 250L, Arrays.asList(null, "1")));
    }
  }

  @Test
  void aConnectionsLimitRefusesItsStaleReadsAndNobodyElses() {
    publish();
    var named =
        DefaultJedisClientConfig.builder().clientName("bidder,max-staleness-ms=500").build();
    try (var strict = new Jedis("127.0.0.1", port);
        var pooled = new Jedis("127.0.0.1", port, named);
        var lax = new Jedis("127.0.0.1", port)) {
      assertThat(send(strict, "TM.MAXSTALENESS", "500")).isEqualTo("OK");
      assertThatThrownBy(() -> send(strict, "TM.MAXSTALENESS", "-1")).hasMessageStartingWith("ERR");
      table.staleness(Duration.ofMillis(499));
      assertThat(strict.hget("b", "seen")).isEqualTo("1");

      table.staleness(Duration.ofMillis(500));
      for (Jedis limited : List.of(strict, pooled)) {
        assertThat(send(limited, "TM.MAXSTALENESS")).isEqualTo(500L);
        assertThatThrownBy(() -> limited.hget("b", "seen")).hasMessageStartingWith("STALE");
        assertThatThrownBy(() -> limited.exists("nobody")).hasMessageContaining("501 ms");
        assertThatThrownBy(() -> send(limited, "TM.HGETALL", "b")).hasMessageStartingWith("STALE");
        assertThat(limited.info()).contains("staleness_ms:501");
      }
      assertThat(lax.hget("b", "seen")).isEqualTo("1");
      send(strict, "TM.MAXSTALENESS", "off");
      assertThat(strict.hget("b", "seen")).isEqualTo("1");
    }
  }

  private static Object send(Jedis redis, String command, String... arguments) {
    return SafeEncoder.encodeObject(redis.sendCommand(() -> command.getBytes(UTF_8), arguments));
  }

  @Test
  void manyTagsOfAWideRowComeInTheOrderAsked() {
    var wide = new HashMap<String, String>();
    IntStream.range(0, 50_000).forEach(i -> wide.put((i % 3 == 0 ? "é" : "t") + i, "v" + i));
    table.publish(Map.of("wide", wide, "empty", Map.of()));
    var names = new ArrayList<>(wide.keySet());
    names.addAll(List.of("", "t0", "éé", "t1", "t1"));
    try (var redis = new Jedis("127.0.0.1", port, 20_000)) {
      String[] asked = names.toArray(String[]::new);
      assertThat(redis.hmget("wide", asked)).isEqualTo(names.stream().map(wide::get).toList());
      assertThat(redis.hmget("empty", asked)).hasSameSizeAs(names).containsOnlyNulls();
    }
  }

  @Test
  void aTransactionReadsFromOneView() throws Exception {
    publish();
    var stop = new AtomicBoolean();
    var writer =
        Thread.ofPlatform()
            .start(() -> {
              while (!stop.get()) {
                table.apply(Change.increment("a", "seen", 1), Change.increment("b", "seen", 1));
              }
            });
    try (var redis = new Jedis("127.0.0.1", port)) {
      for (int i = 0; i < 500; i++) {
        try (var transaction = redis.multi()) {
          transaction.hget("a", "seen");
          transaction.hget("b", "seen");
          List<Object> counters = transaction.exec();
          assertThat(counters.get(0)).isEqualTo(counters.get(1));
        }
      }
    } finally {
      stop.set(true);
      writer.join();
    }
  }

  @Test
  void aTransactionThatFailsLeavesTheLimitAndTheProtocolAsTheyWere() throws IOException {
    publish();
    table.staleness(Duration.ofSeconds(9));
    assertThat(
            raw(
                String.join(
                    "\r\n",
                    "TM.MAXSTALENESS 1000",
                    "MULTI",
                    "HELLO 3",
                    "TM.MAXSTALENESS 5000",
                    "HGET b seen",
                    "EXEC",
                    "TM.MAXSTALENESS",
                    "CONFIG GET x",
                    "QUIT",
                    "")))
        .contains("-STALE")
        .endsWith(":1000\r\n*0\r\n+OK\r\n");
  }

  @Test
  void helloTakesTheLimitFromANameBeforeOrAfterALogin() throws IOException {
    for (String options :
        List.of(
            "SETNAME max-staleness-ms=7 AUTH u p", "AUTH setname p SETNAME max-staleness-ms=7")) {
      assertThat(raw("HELLO 2 " + options + "\r\nTM.MAXSTALENESS\r\nQUIT\r\n"))
          .endsWith(":7\r\n+OK\r\n");
    }
  }

  @Test
  void aLongPipelineIsAnsweredInFullAtItsReadersPace() {
    publish();
    try (var redis = new Jedis("127.0.0.1", port);
        var pipeline = redis.pipelined()) {
      for (int i = 0; i < 3000; i++) {
        pipeline.hget("a", "é\r\n");
      }
      assertThat(pipeline.syncAndReturnAll()).hasSize(3000).containsOnly("x".repeat(9000));
    }
  }

  @Test
  void badInputGetsAnErrorThatStaysOneLine() throws IOException {
    assertThat(raw("*1\r\n$8\r\nx\r\n+OK\r\n\r\nQUIT\r\n"))
        .isEqualTo("-ERR unknown command 'X  +OK  '\r\n+OK\r\n");
    assertThat(raw("*1\r\n$999999999999\r\n")).startsWith("-ERR Protocol error");
    assertThat(raw("POST / HTTP/1.1\r\nPING\r\n"))
        .startsWith("-ERR Protocol error")
        .doesNotContain("PONG");
    assertThat(raw("MULTI\r\nHGET a\r\nEXEC\r\nQUIT\r\n")).contains("wrong number", "-EXECABORT");
  }

  @Test
  void redisCliSpeaksBothProtocolsOverAUnixSocket(@TempDir Path dir) throws Exception {
    publish();
    String socket = dir.resolve("redis.sock").toString();
    try (var _ = new RedisServer(table, socket, null, false)) {
      assertThat(run("redis-cli", "-s", socket, "hget", "b", "seen")).isEqualTo("1\n");
      assertThat(run("redis-cli", "-3", "-s", socket, "--json", "hgetall", "b"))
          .isEqualTo("{\"seen\":\"1\"}\n");
    }
  }

  /** Sends all commands before it reads, and returns the replies once the port hangs up. */
  private String pipelineOnAUnixSocket(Path dir, int commands) throws IOException {
    publish();
    Path socket = dir.resolve("redis.sock");
    try (var _ = new RedisServer(table, socket.toString(), null, false);
        var link = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
      Channels.newOutputStream(link)
          .write(("HGET b seen\r\n".repeat(commands) + "QUIT\r\n").getBytes(UTF_8));
      return new String(Channels.newInputStream(link).readAllBytes(), UTF_8);
    }
  }

  @Test
  @Timeout(30)
  void aPipelineThatIsSentWholeBeforeAnyReplyIsReadIsAnswered(@TempDir Path dir)
      throws IOException {
    assertThat(pipelineOnAUnixSocket(dir, 300_000).length())
        .isEqualTo(300_000 * "$1\r\n1\r\n".length() + "+OK\r\n".length());
  }

  @Test
  @Timeout(30)
  void aPipelinePastTheLimitIsRefusedAndNotLeftHanging(@TempDir Path dir) throws IOException {
    assertThat(pipelineOnAUnixSocket(dir, 2_000_000).lines().toList().getLast())
        .startsWith("-ERR the pipeline is too long");
  }

  @Test
  @Timeout(30)
  void aClientThatGoesOnSendingAfterARefusalStillReadsIt(@TempDir Path dir) throws IOException {
    publish();
    Path socket = dir.resolve("redis.sock");
    try (var _ = new RedisServer(table, socket.toString(), null, false);
        var link = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
      Channels.newOutputStream(link)
          .write(("*1\r\n$999999999999\r\n" + "PING\r\n".repeat(500_000)).getBytes(UTF_8));
      assertThat(Channels.newInputStream(link).readAllBytes())
          .asString(UTF_8)
          .startsWith("-ERR Protocol error");
    }
  }

  @Test
  void aUnixSocketIsTakenOnlyFromTheDead(@TempDir Path dir) throws Exception {
    Path socket = dir.resolve("redis.sock");
    var address = UnixDomainSocketAddress.of(socket);
    ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address).close();
    try (var _ = new RedisServer(table, socket.toString(), null, false)) {
      assertThatThrownBy(() -> new RedisServer(table, socket.toString(), null, false))
          .hasMessageContaining("another process listens there");
      SocketChannel.open(address).close();
    }
    new RedisServer(table, socket.toString(), null, false).close();
  }

  @Test
  void idleConnectionsKeepNoRow() {
    table.publish(Map.of("wide", Map.of("t", "x".repeat(60_000), "u", "x".repeat(60_000))));
    var pool = new ArrayList<Jedis>();
    try {
      long before = usedHeap();
      while (pool.size() < 500) {
        pool.add(new Jedis("127.0.0.1", port));
        assertThat(pool.getLast().hlen("wide")).isEqualTo(2);
      }
      assertThat(usedHeap() - before).isLessThan(500L * 60_000);
    } finally {
      pool.forEach(Jedis::close);
    }
  }

  private static long usedHeap() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  @Test
  void redisPyReadsInATransaction() throws Exception {
    publish();
    String script =
        "import redis, sys; print(redis.Redis(port=int(sys.argv[1])).pipeline().hgetall('b').hget('c', 'x').execute())";
    assertThat(run("/usr/bin/python3", "-c", script, Integer.toString(port)))
        .isEqualTo("[{b'seen': b'1'}, None]\n");
  }

  @Test
  void itWillNotOpenTheTableToOtherMachinesUnasked() {
    assertThatThrownBy(() -> new RedisServer(table, "0.0.0.0:0", null, false))
        .hasMessageContaining("--insecure");
  }

  private String raw(String request) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String run(String... command) throws IOException {
    Process process;
    try {
      process = new ProcessBuilder(command).redirectErrorStream(true).start();
    } catch (IOException e) {
      return Assumptions.abort(command[0] + " is not installed");
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    Assumptions.assumeFalse(output.contains("No module named"), "python3-redis is not installed");
    return output;
  }
}
