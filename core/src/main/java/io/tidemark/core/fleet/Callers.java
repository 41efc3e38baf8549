package io.tidemark.core.fleet;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What origins know only from the requests that they get, as no node's report carries it.
 *
 * @param missedTables for each table that the origins neither have nor dropped, a node that wants
 *     it
 */
public record Callers(Map<String, String> missedTables, List<Use> uses) {
  public static final Callers NONE = new Callers(Map.of(), List.of());

  private static final Duration IN_USE = Duration.ofSeconds(30);

  /** The last use of a client's certificate. */
  public record Use(String name, Validity certificate, long agoMillis) {}

  /** What several origins know together. */
  public static Callers join(Collection<Callers> each) {
    var missed = new TreeMap<String, String>();
    var uses = new ArrayList<Use>();
    for (Callers one : each) {
      missed.putAll(one.missedTables);
      uses.addAll(one.uses);
    }
    return new Callers(missed, uses);
  }

  /** All but those that have rested since a later certificate of their name was used. */
  public List<Use> unrenewed() {
    return uses.stream().filter(use -> !isRenewed(use)).toList();
  }

  private boolean isRenewed(Use old) {
    return old.agoMillis > IN_USE.toMillis()
        && uses.stream()
            .anyMatch(next ->
                next.name.equals(old.name)
                    && next.agoMillis < old.agoMillis
                    && next.certificate.untilSeconds() > old.certificate.untilSeconds());
  }

  public void write(FieldWriter out) {
    out.map(1, missedTables, (node, to) -> to.string(2, node));
    out.messages(
        2,
        uses,
        (use, to) ->
            to.string(1, use.name)
                .message(2, use.certificate, Validity::write)
                .uint(3, use.agoMillis));
  }

  public static Callers read(FieldReader in) {
    return new Callers(
        in.map(1, each -> each.string(2)),
        in.messages(
            2, each -> new Use(each.string(1), each.message(2, Validity::read), each.uint(3))));
  }
}
