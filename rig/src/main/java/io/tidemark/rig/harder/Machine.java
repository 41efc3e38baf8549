package io.tidemark.rig.harder;

import io.tidemark.rig.fleet.Cluster;
import io.tidemark.rig.fleet.Member;
import io.tidemark.rig.fleet.Member.Kind;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Runs one machine's nodes, and strikes them by the timetable. */
record Machine(Plan plan, Cluster cluster, Timetable timetable) {
  /** The driver takes at most so many steps between two stages. */
  private static final int STEPS = 6;

  void run() throws IOException {
    Duration limit = plan.patience.plus(plan.steady).multipliedBy(STEPS);
    cluster.startServers();
    cluster.startSubscribers(Duration.ofMillis(100));
    for (Member server : cluster.members(Kind.TABLE_SERVER)) {
      if (server.name().equals(Plan.DOOMED_SERVER) && timetable.await(Uploads.SERVER_DIES, limit)) {
        server.kill();
      }
    }
    for (Stage stage : Stage.values()) {
      if (!timetable.await(stage, limit)) {
        return;
      }
      switch (stage) {
        case REWRITE -> {
          List<String> cold = plan.coldHosts();
          together(member -> member.name().equals(Plan.DOOMED_RELAY), Member::kill);
          together(member -> cold.contains(member.name()), this::startCold);
        }
        case NO_RELAYS -> lose(member -> member.place().kind() == Kind.RELAY);
        case NO_LEADERS_REGION -> lose(member -> Plan.isIn(Plan.HOME, member.name()));
        case END -> cluster.awaitEnd(plan.patience);
      }
    }
  }

  private void startCold(Member host) throws IOException {
    host.stop();
    cluster.loseMemory(host);
    host.wipe();
    host.heal();
  }

  private void lose(Predicate<Member> victims) {
    together(victims.and(Member::alive), Member::kill);
    Waits.sleep(Plan.OUTAGE);
    together(victims, Member::heal);
  }

  private void together(Predicate<Member> chosen, Together.Action<Member> action) {
    Together.each(cluster.members(Kind.values()).stream().filter(chosen), action);
  }
}
