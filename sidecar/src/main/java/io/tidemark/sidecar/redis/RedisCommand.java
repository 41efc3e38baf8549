package io.tidemark.sidecar.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.codec.Decoder;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * The commands that are answered, each with the number of words that it takes, its own included.
 */
enum RedisCommand {
  HGET(3, 3),
  HMGET(3, Integer.MAX_VALUE),
  HGETALL(2, 2),
  HEXISTS(3, 3),
  HLEN(2, 2),
  HTTL(5, Integer.MAX_VALUE),
  HEXPIRETIME(5, Integer.MAX_VALUE),
  HKEYS(2, 2),
  HVALS(2, 2),
  EXISTS(2, Integer.MAX_VALUE),
  TYPE(2, 2),
  TM_HGETALL(2, 2),
  TM_HMGET(3, Integer.MAX_VALUE),
  TM_MAXSTALENESS(1, 2),
  INFO(1, Integer.MAX_VALUE),
  DBSIZE(1, 1),
  PING(1, 2),
  ECHO(2, 2),
  HELLO(1, Integer.MAX_VALUE),
  SELECT(2, 2),
  CLIENT(2, Integer.MAX_VALUE),
  COMMAND(1, Integer.MAX_VALUE),
  CONFIG(2, Integer.MAX_VALUE),
  READONLY(1, 1),
  MULTI(1, 1),
  EXEC(1, 1),
  DISCARD(1, 1),
  QUIT(1, 1);

  private static final RedisCommand[] ALL = values();

  private static final Set<String> WRITES =
      Set.of(
          "SET",
          "DEL",
          "UNLINK",
          "EXPIRE",
          "HSET",
          "HSETNX",
          "HMSET",
          "HDEL",
          "HINCRBY",
          "HEXPIRE",
          "HEXPIREAT",
          "HPERSIST",
          "FLUSHDB",
          "FLUSHALL");

  private final String spelling = name().replace('_', '.');
  private final int minWords;
  private final int maxWords;

  RedisCommand(int minWords, int maxWords) {
    this.minWords = minWords;
    this.maxWords = maxWords;
  }

  /** The command that the words make, in any case. */
  static RedisCommand of(List<byte[]> words) {
    byte[] word = words.getFirst();
    for (RedisCommand command : ALL) {
      if (command.isSpelled(word)) {
        if (words.size() < command.minWords || words.size() > command.maxWords) {
          throw new Refusal(
              "ERR wrong number of arguments for '"
                  + command.spelling.toLowerCase(Locale.ROOT)
                  + "' command");
        }
        return command;
      }
    }
    String name = text(word);
    // These begin an HTTP request, which a web page could aim at this port.
    Decoder.require(!name.equals("POST") && !name.equals("HOST:"), "this port does not speak HTTP");
    throw new Refusal(
        WRITES.contains(name)
            ? "READONLY a subscriber only reads; send changes to an origin"
            : "ERR unknown command '" + name + "'");
  }

  private boolean isSpelled(byte[] word) {
    String name = spelling;
    int same = 0;
    while (word.length == name.length()
        && same < word.length
        && Character.toUpperCase(word[same] & 0xFF) == name.charAt(same)) {
      same++;
    }
    return same == name.length();
  }

  /** The start of a word, in capitals. */
  static String text(byte[] word) {
    return new String(word, 0, Math.min(word.length, 64), ISO_8859_1).toUpperCase(Locale.ROOT);
  }
}
