package io.tidemark.consensus.raft;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Whom a member talks to. Its log may be old or empty, so that goes beyond the members in it. Only
 * those in the log are ever counted for a vote or a commit.
 */
final class Contacts {
  private final String self;
  private final RaftLog log;
  private final Map<String, String> readdress;

  /** Those that have introduced themselves, whose sets may be on a branch that this log lacks. */
  private final LinkedHashMap<String, String> callers = new LinkedHashMap<>();

  private Members logged;
  private Members introduced = Members.NONE;
  private Members asked = Members.NONE;
  private List<String> peers = List.of();
  private Map<String, String> addresses = Map.of();

  Contacts(String self, RaftLog log, Map<String, String> readdress) {
    this.self = self;
    this.log = log;
    this.readdress = readdress;
    this.logged = log.members();
    review();
  }

  /** The newest set that it has heard of. */
  Members newest() {
    return introduced.version() > log.members().version() ? introduced : log.members();
  }

  /** All that it must hear from, in order. */
  List<String> peers() {
    followLog();
    return peers;
  }

  /** Those, and all that it must be able to answer or to tell that they were removed. */
  Map<String, String> addresses() {
    followLog();
    return addresses;
  }

  /** The caller can be answered from now on, unless its name has another address. */
  void onCall(String from, Members members) {
    String address = members.lastAddressOf(from);
    boolean news = address != null && !address.equals(callers.putLast(from, address));
    if (callers.size() > 2 * Members.MAX) {
      callers.pollFirstEntry();
    }
    if (news) {
      review();
    }
  }

  void onIntroduction(String from, Members members) {
    onCall(from, members);
    if (members.version() > introduced.version()) {
      introduced = members;
      review();
    }
  }

  /** The log is level with a leader's, so any later set that was heard of has been lost. */
  void onLevel() {
    if (introduced.version() > 0 || !asked.names().isEmpty()) {
      introduced = Members.NONE;
      asked = Members.NONE;
      review();
    }
  }

  /** The safe start needs these members' answers. */
  void ask(Members members) {
    if (!members.equals(asked)) {
      asked = members;
      review();
    }
  }

  private void followLog() {
    if (!logged.equals(log.members())) {
      logged = log.members();
      review();
    }
  }

  /** One that is told that it is left alone must hear from the last to leave. */
  private Stream<String> toHear(Members members) {
    boolean left = members.version() > logged.version() && members.voters().equals(Set.of(self));
    return Stream.concat(
        members.names().stream(), left ? members.earlierVoters().stream() : Stream.empty());
  }

  private void review() {
    peers =
        Stream.of(logged, newest(), asked)
            .flatMap(this::toHear)
            .filter(name -> !name.equals(self))
            .distinct()
            .sorted()
            .toList();
    var all = new TreeMap<>(callers);
    Stream.of(asked, introduced, logged)
        .sorted(Comparator.comparingLong(Members::version))
        .forEach(members -> {
          all.putAll(members.removed());
          all.putAll(members.addresses());
        });
    all.remove(self);
    all.replaceAll((_, address) -> readdress.getOrDefault(address, address));
    addresses = Collections.unmodifiableMap(all);
  }
}
