package com.example.bidder;

import io.tidemark.core.Change;
import java.time.Duration;
import java.util.List;
import java.nio.file.Path;
import static java.nio.charset.StandardCharsets.UTF_8;
import io.netty.channel.epoll.Epoll;
import io.tidemark.client.Subscriber;
import io.tidemark.client.Writer;
import java.io.BufferedReader;
import java.io.InputStreamReader;

/**
 * Bids on each user id of standard input. Arguments: ORIGINS DIRECTORY [CREDENTIALS]. With {@code
 * -Dattach=true}, it reads the tables that an agent shares in DIRECTORY, and keeps no copy. With
 * {@code -Dhttp=HOST:PORT}, it answers operators and Prometheus there.
 */
public final class Main {
  private Main() {}

  public static void main(String[] args) throws Exception {
    System.out.println("this program's own Netty has epoll: " + Epoll.isAvailable());
    List<String> origins = List.of(args[0].split(","));
    boolean attach = Boolean.getBoolean("attach");
    var reading = Subscriber.builder().origins(origins).directory(Path.of(args[1]));
    reading.tables(Bidder.USERS, Bidder.SPEND).http(System.getProperty("http"));
    var writing = Writer.builder().origins(origins).table(Bidder.SPEND);
    if (args.length > 2) {
      reading.credentials(Path.of(args[2]));
      writing.credentials(Path.of(args[2]));
    }
    try (Subscriber host = attach ? Subscriber.attach(Path.of(args[1])) : reading.start();
        Writer writer = writing.connect()) {
      host.table(Bidder.USERS).awaitReady(Duration.ofMinutes(10));
      host.table(Bidder.SPEND).awaitReady(Duration.ofMinutes(10));
      var bidder = new Bidder(host);
      var users = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String user = users.readLine(); user != null; user = users.readLine()) {
        int cents = bidder.bid(user);
        System.out.println(user + " bid " + cents);
        if (cents > 0) {
          Change charge = Change.increment(Bidder.CAMPAIGN, "cents", cents);
          long position = writer.write(charge).join().last();
          // The next bid sees this one.
          host.table(Bidder.SPEND).awaitPosition(position, Duration.ofSeconds(10));
        }
      }
    }
  }
}
