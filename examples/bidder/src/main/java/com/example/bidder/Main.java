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

/** Bids on each user id of standard input. Arguments: ORIGINS DIRECTORY [CREDENTIALS]. */
public final class Main {
  private Main() {}

  public static void main(String[] args) throws Exception {
    System.out.println("this program's own Netty has epoll: " + Epoll.isAvailable());
    List<String> origins = List.of(args[0].split(","));
    var reading = Subscriber.builder().origins(origins).directory(Path.of(args[1]));
    var writing = Writer.builder().origins(origins);
    if (args.length > 2) {
      reading.credentials(Path.of(args[2]));
      writing.credentials(Path.of(args[2]));
    }
    try (Subscriber table = reading.start();
        Writer writer = writing.connect()) {
      table.awaitReady(Duration.ofMinutes(10));
      var bidder = new Bidder(table);
      var users = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String user = users.readLine(); user != null; user = users.readLine()) {
        int cents = bidder.bid(user);
        System.out.println(user + " bid " + cents);
        if (cents > 0) {
          long position = writer.write(Change.increment(user, "shown", 1)).join().last();
          table.awaitPosition(position, Duration.ofSeconds(10)); // The next bid sees this one.
        }
      }
    }
  }
}
