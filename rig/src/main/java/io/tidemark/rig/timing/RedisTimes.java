package io.tidemark.rig.timing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.net.Address;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** The Redis commands, each timed as a round trip on one open connection. */
final class RedisTimes implements AutoCloseable {
  private final Sheet sheet;
  private final Socket socket;
  private final InputStream in;

  RedisTimes(Sheet sheet, Site site) throws IOException {
    this.sheet = sheet;
    Address address = Address.parse(site.node("subscriber-1").path("resp").asString());
    socket = new Socket(address.host(), address.port());
    socket.setTcpNoDelay(true);
    in = new BufferedInputStream(socket.getInputStream(), 1 << 16);
  }

  void all(Inputs inputs) throws IOException {
    for (String command :
        "PING,ECHO a,HELLO 2,SELECT 0,CLIENT SETNAME a,COMMAND,CONFIG GET save,INFO,DBSIZE,READONLY,TM.MAXSTALENESS"
            .split(",", -1)) {
      time(command, List.of(command));
    }
    for (String command : List.of("TYPE", "HLEN", "HKEYS", "HVALS", "HGETALL", "TM.HGETALL")) {
      time(command, List.of(command + " " + Inputs.WIDE_KEY));
    }
    for (String command : List.of("HGET", "HEXISTS")) {
      time(command, List.of(command + " " + Inputs.WIDE_KEY + " " + inputs.tagNames().getLast()));
    }
    for (String command : List.of("HTTL", "HEXPIRETIME")) {
      time(
          command,
          List.of(command + " " + Inputs.WIDE_KEY + " FIELDS 1 " + inputs.tagNames().getLast()));
    }
    String everyTag = Inputs.WIDE_KEY + " " + String.join(" ", inputs.tagNames());
    time("HMGET, every tag", List.of("HMGET " + everyTag));
    time("TM.HMGET, every tag", List.of("TM.HMGET " + everyTag));
    time("EXISTS, many keys", List.of("EXISTS " + String.join(" ", inputs.keys())));
    var transaction = new ArrayList<>(List.of("MULTI"));
    inputs.keys().forEach(key -> transaction.add("HGETALL " + key));
    transaction.add("EXEC");
    time("MULTI, HGETALL of many keys, EXEC", transaction);
    time("MULTI, DISCARD", List.of("MULTI", "DISCARD"));
  }

  private void time(String name, List<String> commands) throws IOException {
    var request = new StringBuilder();
    for (String command : commands) {
      String[] words = command.split(" ", -1);
      request.append('*').append(words.length).append("\r\n");
      for (String word : words) {
        request.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
      }
    }
    byte[] bytes = request.toString().getBytes(UTF_8);
    sheet.time(
        "redis: " + name,
        _ -> {
          long start = System.nanoTime();
          socket.getOutputStream().write(bytes);
          for (int i = 0; i < commands.size(); i++) {
            skipReply();
          }
          return (System.nanoTime() - start) / 1e6;
        });
  }

  private void skipReply() throws IOException {
    int type = in.read();
    var line = new StringBuilder();
    for (int c = in.read(); c != '\n'; c = in.read()) {
      if (c < 0) {
        throw new EOFException("the Redis port closed");
      }
      line.append((char) c);
    }
    String text = line.toString().strip();
    switch (type) {
      case '-' -> throw new IOException("the Redis port answered " + text);
      case '$' -> in.skipNBytes(text.equals("-1") ? 0 : Long.parseLong(text) + 2);
      case '*' -> {
        for (int i = Integer.parseInt(text); i > 0; i--) {
          skipReply();
        }
      }
      default -> {}
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
