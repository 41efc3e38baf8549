package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.publish.log.Logged;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** A table as plain maps, with the operations written out apart from the product's. */
record Model(Map<String, Map<String, String>> rows) {
  static Model empty() {
    return new Model(new HashMap<>());
  }

  Model copy() {
    Model copy = empty();
    rows.forEach((key, tags) -> copy.rows.put(key, new HashMap<>(tags)));
    return copy;
  }

  /** A copy that has taken the chosen changes. */
  Model after(List<Logged> log, Predicate<Logged> chosen) {
    Model copy = copy();
    log.stream().filter(chosen).forEach(logged -> copy.apply(logged.change()));
    return copy;
  }

  /** A build of any content, past the whole log. Each tag goes by its last overwrite. */
  Model rolled(List<Logged> log, Predicate<Logged> lacks) {
    Model logged = empty().after(log, _ -> true);
    Model own = after(log, change -> lacks.test(change) && counts(log, change));
    Model rolled = copy();
    for (String key : log.stream().map(Model::key).distinct().toList()) {
      var row = new HashMap<>(own.row(key));
      row.keySet().removeIf(name -> lastOverwrite(log, key, name).filter(lacks).isPresent());
      logged
          .row(key)
          .forEach((name, value) ->
              lastOverwrite(log, key, name).filter(lacks).ifPresent(_ -> row.put(name, value)));
      Optional<Change.Op> lackedMaker =
          log.reversed().stream()
              .filter(
                  at -> key(at).equals(key) && at.change().op().effect() != Change.Op.REMOVE_TAGS)
              .findFirst()
              .filter(lacks)
              .map(at -> at.change().op().effect());
      boolean exists = lackedMaker.map(op -> op != Change.Op.DELETE).orElse(rows.containsKey(key));
      rolled.rows.compute(key, (_, _) -> exists ? row : null);
    }
    return rolled;
  }

  /** Whether it is an increment that nothing overwrites later. */
  private static boolean counts(List<Logged> log, Logged logged) {
    return logged.change().op() == Change.Op.INCREMENT
        && logged.change().tags().toMap().keySet().stream()
            .flatMap(name -> lastOverwrite(log, key(logged), name).stream())
            .noneMatch(last -> last.position() > logged.position());
  }

  static Optional<Logged> lastOverwrite(List<Logged> log, String key, String name) {
    return log.reversed().stream()
        .filter(logged -> key(logged).equals(key))
        .filter(logged ->
            logged.change().op().replaces()
                || (logged.change().op() != Change.Op.INCREMENT
                    && logged.change().tags().toMap().containsKey(name)))
        .findFirst();
  }

  private static String key(Logged logged) {
    return new String(logged.change().key(), UTF_8);
  }

  Model between(List<Logged> log, long after, long through) {
    return after(log.subList((int) after, (int) through), _ -> true);
  }

  private void apply(Change change) {
    String key = new String(change.key(), UTF_8);
    Map<String, String> tags = change.tags().toMap();
    switch (change.op()) {
      case PUT -> rows.put(key, tags);
      case DELETE, ERASE -> rows.remove(key);
      case UNERASE, SWEEP -> {}
      case SET_TAGS -> row(key).putAll(tags);
      case REMOVE_TAGS -> rows.getOrDefault(key, new HashMap<>()).keySet().removeAll(tags.keySet());
      case INCREMENT ->
          tags.keySet()
              .forEach(name ->
                  row(key)
                      .put(
                          name,
                          Long.toString(
                              Long.parseLong(row(key).getOrDefault(name, "0")) + change.by())));
    }
  }

  Map<String, String> row(String key) {
    return rows.computeIfAbsent(key, _ -> new HashMap<>());
  }

  static byte[] encode(String key, Map<String, String> tags) {
    return new Encoder().string(key).raw(Tags.of(tags).encoded()).toBytes();
  }

  Digest digest() {
    return rows.entrySet().stream()
        .map(row -> encode(row.getKey(), row.getValue()))
        .map(row -> Digest.ofRow(row, 0, row.length))
        .reduce(Digest.ZERO, Digest::plus);
  }
}
