package io.tidemark.sidecar.redis;

import io.tidemark.client.Status;
import io.tidemark.client.View;
import io.tidemark.core.Health;
import io.tidemark.core.TagCursor;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.row.Deadlines;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Row;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers one connection's commands, all from one view until it is {@linkplain #release}d. */
final class Answers {
  /** The most that one command or transaction may return. */
  private static final int MAX_REPLY_BYTES = 64 << 20;

  private static final int FEW_NAMES = 8;

  /** Clients read this to decide which parts of the protocol to use. */
  private static final String REDIS_VERSION = "7.0.0";

  /** It takes no write, but a client that finds only replicas refuses to connect. */
  private static final String ROLE = "master";

  /** All that a command can change about its connection. */
  record Settings(long limitMillis, int protocol, TableChoice choice) {}

  private final ReplyBuffer out;
  private final StalenessLimit limit = new StalenessLimit();
  private TableChoice choice;
  private Row row = new Row();
  private TagCursor tags = new TagCursor();
  private final byte[] scratch = new byte[4096];
  private @Nullable View view;
  private boolean withinLimit;

  /** Set once INFO has said that there is no view, so that the same transaction gets none later. */
  private @Nullable Status notReady;

  Answers(TableChoice choice, ReplyBuffer out) {
    this.choice = choice;
    this.out = out;
  }

  void answer(RedisCommand command, List<byte[]> words) {
    switch (command) {
      case HGET -> value(find(words.get(1)), words.get(2));
      case HMGET -> {
        boolean found = find(words.get(1));
        out.array(words.size() - 2);
        values(found, words.subList(2, words.size()));
      }
      case HGETALL, HKEYS, HVALS, HLEN -> allTags(command, find(words.get(1)));
      case TM_HGETALL, TM_HMGET -> stamped(command, words);
      case TM_MAXSTALENESS -> {
        if (words.size() == 1) {
          limit.show(out);
        } else {
          limit.set(RedisCommand.text(words.get(1)));
          withinLimit = false;
          out.status("OK");
        }
      }
      case HTTL, HEXPIRETIME -> deadlines(command, words);
      case HEXISTS -> out.integer(find(words.get(1)) && row.has(words.get(2)) ? 1 : 0);
      case EXISTS ->
          out.integer(
              freshView().getAll(words.subList(1, words.size())).stream()
                  .filter(Objects::nonNull)
                  .count());
      case TYPE -> out.status(find(words.get(1)) ? "hash" : "none");
      case DBSIZE -> out.integer(freshView().rows());
      case INFO -> out.bulk(info());
      case PING, ECHO -> {
        if (words.size() == 1) {
          out.status("PONG");
        } else {
          out.bulk(words.get(1));
        }
      }
      case HELLO -> hello(words);
      case SELECT -> {
        choose(choice.select(words.get(1)));
        out.status("OK");
      }
      case CLIENT -> {
        takeName(words, 1);
        okIf(RedisCommand.text(words.get(1)).matches("SETNAME|SETINFO"), "ERR unknown subcommand");
      }
      case COMMAND -> out.array(0);
      case CONFIG -> {
        require(RedisCommand.text(words.get(1)).equals("GET"), "ERR unknown subcommand");
        out.map(0);
      }
      case READONLY, QUIT -> out.status("OK");
      case MULTI -> throw new Refusal("ERR MULTI calls can not be nested");
      case EXEC, DISCARD -> throw new Refusal("ERR " + command + " without MULTI");
    }
    requireRoom();
  }

  private View view() {
    if (notReady != null) {
      throw new NotReadyException("the subscriber is not ready: " + notReady.health().reason());
    }
    if (view == null) {
      view = choice.table().view();
    }
    return view;
  }

  /** The view for reading rows. The limit is judged once, so a transaction is refused whole. */
  private View freshView() {
    if (!withinLimit) {
      limit.check(view());
      withinLimit = true;
    }
    return view();
  }

  /** As Redis has it: -2 for a tag that is not there, and -1 for one with no deadline. */
  private void deadlines(RedisCommand command, List<byte[]> words) {
    List<byte[]> names = words.subList(4, words.size());
    require(
        RedisCommand.text(words.get(2)).equals("FIELDS")
            && RedisCommand.text(words.get(3)).equals(Integer.toString(names.size())),
        "ERR the key must be followed by FIELDS, the number of tags, and their names");
    boolean found = find(words.get(1));
    long since = command == RedisCommand.HTTL ? view().time() : 0;
    byte[] encoded = found ? row.tags().encoded() : new byte[0];
    int[] starts = starts(encoded);
    out.array(names.size());
    for (byte[] name : names) {
      out.integer(
          !seek(encoded, starts, name)
              ? -2
              : tags.deadline() == Deadlines.NEVER ? -1 : tags.deadline() - since);
    }
  }

  /** The version, position and staleness of a view, and then what it holds of one row. */
  private void stamped(RedisCommand command, List<byte[]> words) {
    boolean found = find(words.get(1));
    out.array(4);
    out.integer(view().version());
    out.integer(view().position());
    var staleness = view().staleness();
    if (staleness.known()) {
      out.integer(staleness.millis());
    } else {
      out.nil();
    }
    if (command == RedisCommand.TM_HMGET) {
      out.array(words.size() - 2);
      values(found, words.subList(2, words.size()));
    } else if (found) {
      allTags(RedisCommand.HGETALL, true);
    } else {
      out.nil();
    }
  }

  /** Takes the word after {@code SETNAME}, which in HELLO may come before or after AUTH's two. */
  private void takeName(List<byte[]> words, int from) {
    for (int at = from; at + 1 < words.size(); at += 2) {
      String option = RedisCommand.text(words.get(at));
      if (option.equals("SETNAME")) {
        choice.inName(words.get(at + 1)).ifPresent(this::choose);
        limit.setFromName(words.get(at + 1));
        withinLimit = false;
      } else if (option.equals("AUTH")) {
        at++;
      }
    }
  }

  private void choose(TableChoice next) {
    require(
        next.name().equals(choice.name()) || (view == null && notReady == null),
        "ERR a transaction reads only one table");
    choice = next;
  }

  Settings settings() {
    return new Settings(limit.millis(), out.protocol(), choice);
  }

  void restore(Settings before) {
    choice = before.choice;
    limit.restore(before.limitMillis);
    out.protocol(before.protocol);
  }

  /** Closes the view, so that the next command reads the newest state. */
  void release() {
    withinLimit = false;
    notReady = null;
    if (view != null) {
      view.close();
      view = null;
      // They point into the last row and its view, which an idle connection must not keep.
      row = new Row();
      tags = new TagCursor();
    }
  }

  void readAhead(List<byte[]> keys) {
    view().prefetch(keys);
  }

  private boolean find(byte[] key) {
    return freshView().get(key, 0, key.length, row);
  }

  private void value(boolean found, byte[] name) {
    int length = found ? row.tag(name, scratch) : Row.ABSENT;
    if (length == Row.ABSENT) {
      out.nil();
    } else if (length <= scratch.length) {
      out.bulk(scratch, 0, length);
    } else {
      out.bulk(Objects.requireNonNull(row.tag(name)));
      requireRoom();
    }
  }

  private void values(boolean found, List<byte[]> names) {
    if (!found || names.size() <= FEW_NAMES) {
      names.forEach(name -> value(found, name));
      return;
    }
    // Each look-up walks the row, so many on a wide one would hold up this thread's other clients.
    byte[] encoded = row.tags().encoded();
    int[] sorted = starts(encoded);
    for (byte[] name : names) {
      if (seek(encoded, sorted, name)) {
        out.bulk(encoded, tags.valueOffset(), tags.valueLength());
        requireRoom();
      } else {
        out.nil();
      }
    }
  }

  private int[] starts(byte[] encoded) {
    var starts = IntStream.builder();
    for (tags.reset(encoded, 0, encoded.length); tags.next(); ) {
      starts.add(tags.start());
    }
    return starts.build().toArray();
  }

  /** Puts the cursor on the tag of this name, by bisecting the places at which tags start. */
  private boolean seek(byte[] encoded, int[] starts, byte[] name) {
    for (int low = 0, high = starts.length; low < high; ) {
      int middle = (low + high) >>> 1;
      tags.reset(encoded, starts[middle], encoded.length - starts[middle]).next();
      int order = tags.compareName(name, 0, name.length);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return false;
  }

  private void allTags(RedisCommand command, boolean found) {
    int length = found ? row.copyTags(scratch) : 0;
    byte[] encoded = length <= scratch.length ? scratch : row.tags().encoded();
    int count = 0;
    for (tags.reset(encoded, 0, length); tags.next(); ) {
      count++;
    }
    switch (command) {
      case HLEN -> out.integer(count);
      case HGETALL -> out.map(count);
      default -> out.array(count);
    }
    for (tags.reset(encoded, 0, length); tags.next(); ) {
      if (command == RedisCommand.HGETALL || command == RedisCommand.HKEYS) {
        out.bulk(encoded, tags.nameOffset(), tags.nameLength());
      }
      if (command == RedisCommand.HGETALL || command == RedisCommand.HVALS) {
        out.bulk(encoded, tags.valueOffset(), tags.valueLength());
      }
    }
  }

  /** In a transaction, the version, position and staleness are those of its other reads. */
  private String tableInfo() {
    Status status = notReady != null ? notReady : choice.table().status();
    boolean ready = hasView();
    notReady = ready ? null : status;
    return String.join(
        "\r\n",
        "state:" + status.health().state().word(),
        "version:" + (ready ? String.valueOf(view().version()) : "unknown"),
        "position:" + (ready ? String.valueOf(view().position()) : "unknown"),
        "staleness_ms:" + millis(ready ? view().staleness().millis() : Health.NONE),
        "log_staleness_ms:" + millis(ready ? logStalenessMillis(status.health()) : Health.NONE),
        "outdated:" + (status.health().outdated() ? 1 : 0));
  }

  /** A host that gives notice of a drain is not ready, and still has views. */
  private boolean hasView() {
    try {
      view();
      return true;
    } catch (NotReadyException | NotHeldException _) {
      return false;
    }
  }

  /** The node's own figure holds only for a view that shows as much as the node did. */
  private long logStalenessMillis(Health node) {
    return view().position() >= node.position()
        ? node.logStalenessMillis()
        : view().staleness().millis();
  }

  private static String millis(long millis) {
    return millis == Health.NONE ? "unknown" : String.valueOf(millis);
  }

  /** Clients ask before they choose a table, so it answers for one that cannot be read too. */
  private String info() {
    return String.join(
        "\r\n",
        "# Tidemark",
        choice.isReadable() ? tableInfo() : "state:not_held",
        "tables:" + String.join(",", choice.readable()),
        "",
        "# Persistence",
        "loading:" + (notReady == null ? 0 : 1),
        "",
        "# Server",
        "redis_version:" + REDIS_VERSION,
        "redis_mode:standalone",
        "tidemark_release:" + NodeInfo.RELEASE,
        "",
        "# Replication",
        "role:" + ROLE,
        "");
  }

  private void hello(List<byte[]> words) {
    takeName(words, 2);
    if (words.size() > 1) {
      String version = RedisCommand.text(words.get(1));
      require(version.matches("[23]"), "NOPROTO unsupported protocol version");
      out.protocol(Integer.parseInt(version));
    }
    out.map(7);
    List.of(
            "server",
            "tidemark",
            "version",
            REDIS_VERSION,
            "mode",
            "standalone",
            "role",
            ROLE,
            "proto")
        .forEach(out::bulk);
    out.integer(out.protocol());
    out.bulk("id");
    out.integer(1);
    out.bulk("modules");
    out.array(0);
  }

  private void okIf(boolean condition, String refusal) {
    require(condition, refusal);
    out.status("OK");
  }

  private void requireRoom() {
    require(
        out.size() <= MAX_REPLY_BYTES,
        "ERR the reply would be over 64 MiB; ask for less at a time");
  }

  private static void require(boolean condition, String refusal) {
    if (!condition) {
      throw new Refusal(refusal);
    }
  }
}
