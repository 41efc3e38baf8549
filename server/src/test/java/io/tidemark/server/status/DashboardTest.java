package io.tidemark.server.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.core.Health;
import io.tidemark.core.MemoryUse;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.fleet.Validity;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.ReadJson;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.Story;
import io.tidemark.server.routes.StatusRoutes;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the page in Chromium, if it and ChromeDriver are on the path, over a pretend fleet. */
class DashboardTest {
  private static final String HOSTILE =
      "<img src=x onerror=alert(1)></td><script>alert(2)</script>";

  private static ChromeDriver browser;

  @BeforeAll
  static void openBrowser(@TempDir Path profile) throws IOException {
    Optional<File> chromium = onPath("chromium");
    Optional<File> driver = onPath("chromedriver");
    assumeTrue(chromium.isPresent() && driver.isPresent(), "needs chromium and chromedriver");
    var options = new ChromeOptions().setBinary(chromium.get());
    options.addArguments(
        "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync --window-size=1440,2250 --hide-scrollbars"
            .split(" ", -1));
    options.addArguments("--user-data-dir=" + profile);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.get()).build(), options);
  }

  private static Optional<File> onPath(String program) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst();
  }

  @AfterAll
  static void closeBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  private static void register(
      HttpServer http,
      StatusAssembler table,
      FreshnessHistory timeline,
      List<StatusAssembler> others,
      boolean majority) {
    byte[] done = {}; // An answer with no refusal.
    var sender =
        new CommandSender(
            _ -> majority ? CompletableFuture.completedFuture(done) : new CompletableFuture<>(),
            Runnable::run);
    new StatusRoutes(table, timeline, sender, () -> others).register(http);
  }

  /** A cluster with no other table has also lost its majority. */
  private static HttpServer serve(
      Story story, FreshnessHistory timeline, Map<String, String> row, StatusAssembler... others)
      throws IOException {
    var http = new HttpServer();
    Dashboard.register(http.wholeNode());
    register(http, story.observer(), timeline, List.of(others), others.length > 0);
    for (StatusAssembler other : others) {
      register(
          http.table(other.table().name()), other, new FreshnessHistory(other), List.of(), true);
    }
    http.post(
        "/v1/read",
        Permission.READ,
        request -> {
          boolean found =
              new String(ReadJson.query(request).keys().getFirst(), UTF_8).startsWith("user-17");
          return Response.json(
              Json.object(
                  "version",
                  1,
                  "position",
                  story.head,
                  "rows",
                  Collections.singletonList(found ? row : null)));
        });
    http.start();
    browser.get(http.url());
    return http;
  }

  private static void shows(String id, String text) {
    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptionsInstanceOf(WebDriverException.class) // The page may be loading.
        .untilAsserted(() -> assertThat(browser.findElement(By.id(id)).getText()).contains(text));
  }

  private static void lookUp(String key) {
    browser.findElement(By.id("key")).clear();
    browser.findElement(By.id("key")).sendKeys(key, "\n");
  }

  private static void search(String words) {
    browser
        .findElement(By.id("search"))
        .sendKeys(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE, words);
  }

  private static void photograph(String name) throws IOException {
    Files.write(Path.of("target", name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
  }

  /**
   * Five zones in three regions. A fifth of the hosts hold the whole table, and the others a
   * quarter.
   */
  private static Story fleetOf(int subscribers, boolean sliced, long tableBytes) {
    var story = new Story(0);
    for (int i = 0; i < subscribers; i++) {
      Slice slice = !sliced || i / 50 % 5 == 4 ? Slice.WHOLE : new Slice(i / 50 % 5, 4);
      var host = new Story.Actor(nodeIn(i % 50 / 10, "sub-" + i, Role.SUBSCRIBER).holding(slice));
      host.memory = new MemoryUse(tableBytes / slice.count(), 8_000_000_000L / slice.count());
      story.actors.put(host.node.name(), host);
    }
    return story;
  }

  private static Node nodeIn(int zone, String name, Role role) {
    String region = List.of("east", "east", "west", "west", "europe").get(zone);
    return new Node(name, role, region, zone % 2 == 0 ? "a" : "b", name + ":1", "", Slice.WHOLE);
  }

  private static Object count(String selector) {
    return browser.executeScript("return document.querySelectorAll(arguments[0]).length", selector);
  }

  @Test
  void showsFiveThousandSubscribersMidRolloutWithOneRelaySilent() throws IOException {
    var story = fleetOf(5_000, true, 3_300_000_000L);
    var random = new Random(1);
    story.changesPerStep = 2_000;
    List<Node> origins =
        Stream.of(1, 2, 3).map(n -> new Node("origin-" + n, Role.ORIGIN, "z" + n, "", "")).toList();
    story.apply(new Command.Enrol(origins, List.of(), List.of()));
    for (int relay = 1; relay <= 50; relay++) {
      story.actors.put(
          "relay-" + relay,
          new Story.Actor(nodeIn((relay - 1) / 10, "relay-" + relay, Role.RELAY)));
    }
    story.actors.get("sub-7").nodeInfo = new NodeInfo("9.0.0", new Validity(0, 4_102_444_800L));
    var timeline = new FreshnessHistory(story.observer());
    story.actors.get("sub-471").memory = new MemoryUse(1_790_000_000, 2_000_000_000);
    Story campaigns = fleetOf(200, false, 40_000_000);
    campaigns.refresh();
    story.refresh();
    story.publish();
    for (int sample = 0; sample < 14; sample++) {
      for (int i = 0; i < 5_000; i++) {
        Story.Actor actor = story.actors.get("sub-" + i);
        actor.upstream = "relay-" + (1 + i % 50);
        actor.stalenessMillis = 10 + random.nextLong(100) + (long) (random.nextExponential() * 12);
        actor.silent = sample > 9 && i % 50 == 16 && i % 7 < 2;
      }
      story.actors.get("relay-17").silent = sample > 9;
      story.changesPerStep = sample < 8 ? 1_500 + random.nextInt(1_500) : 2_000;
      story.run(FreshnessHistory.PERIOD);
      timeline.sample();
    }

    try (var _ =
        serve(
            story,
            timeline,
            Map.of("auto", "1799000000", "seen", "4"),
            campaigns.observer(new TableName("campaigns")))) {
      shows("verdict", "WARNING");
      shows("tiles", "99.44%");
      shows("tiles", "1 on 9.0.0");
      shows("tiles", "2100-01-01");
      shows("rollout", "Version 2 is rolling");
      shows("chart", "now");
      assertThat(count(".cells i")).isEqualTo(5_000L);
      assertThat(count(".down .cells .silent")).isEqualTo(28L);
      assertThat(count(".cells .switched"))
          .isEqualTo(
              (long)
                  story
                      .observer()
                      .status(StatusAssembler.Query.TOTALS)
                      .orElseThrow()
                      .rollout()
                      .serving());
      lookUp("nobody");
      shows("row", "No such row");
      lookUp("user-17");
      shows("row", "seen 4");
      shows("tiles", "2,000/s");
      shows("tiles", "210 MB\non sub-471");
      shows("tables", "campaigns ok 1 0/s 200 of 200");
      shows("zones", "east/b 972 of 1,000 28 silent");
      shows("slices", "3/4");
      shows("versions", "2 rolling");
      shows("versions", "1 live");
      photograph("dashboard");

      search("SUB-471");
      shows("found", "1 found");
      shows("worst", "1.8 GB 210 MB relay-22");
      assertThat(count(".cells i:not(.faded)")).isEqualTo(1L);
      search("relay-17 silent");
      shows("found", "29 found");
      photograph("dashboard-search");
      search("euro");
      shows("found", "1,010 found; the worst 100 are listed");

      browser.executeScript("document.querySelector('#tables a:not([aria-current])').click()");
      shows("subject", "Table campaigns");
      shows("slices", "No host holds a slice");
      Dimension size = browser.manage().window().getSize();
      browser.manage().window().setSize(new Dimension(500, size.height));
      photograph("dashboard-narrow");
      assertThat(browser.executeScript("return document.documentElement.scrollWidth <= innerWidth"))
          .isEqualTo(true);
      browser.manage().window().setSize(size);
    }
    shows("verdict", "UNKNOWN");
  }

  @Test
  void hostileTextStaysText() throws IOException {
    var story = new Story(0);
    story.add(HOSTILE, Role.SUBSCRIBER).upstream = "relay" + HOSTILE;
    story.add("relay" + HOSTILE, Role.RELAY).state = Health.State.BEHIND;
    story.refresh();
    story.publish();
    story.actors.get(HOSTILE).vetoes = 2;
    story.run(Duration.ofSeconds(5));

    try (var _ = serve(story, new FreshnessHistory(story.observer()), Map.of(HOSTILE, HOSTILE))) {
      lookUp("user-17" + HOSTILE);
      for (String part : List.of("problems", "rollout", "tree", "worst", "row")) {
        shows(part, HOSTILE);
      }
      assertThat(count("img, body script")).isEqualTo(0L);
    }
  }
}
