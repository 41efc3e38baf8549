package io.tidemark.rig.sim;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.SharedEnvs;
import io.tidemark.core.io.TableScope;
import io.tidemark.simkit.SimHost;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node of the simulated fleet, over all the lives of its process. */
abstract sealed class Member permits OriginHost, SimRelay, SimServer, SimSubscriber {
  final Fleet fleet;
  final SimHost host;
  final Node node;

  /** The same node as each named table's fleet has it. */
  final List<Member> twins = new ArrayList<>();

  private final Member original;
  private @Nullable SharedEnvs shared;
  private TableScope scope = TableScope.ofDefault();

  Member(Fleet fleet, Role role, int number, String zone) {
    this.fleet = fleet;
    this.original = this;
    this.host = fleet.sim().host(role.word() + "-" + number).credentials(role);
    this.node = new Node(host.name(), role, zone, host.address(), "");
  }

  /** The same node in the fleet of a named table. */
  Member(Fleet fleet, Member original) {
    this.fleet = fleet;
    this.original = original;
    host = original.host;
    node = original.node;
  }

  /** Starts a new process on the host's disk. */
  final void start() {
    host.restart();
    shared = null;
    boot();
    twins.forEach(Member::boot);
  }

  final TableScope open(TableName table) {
    if (table.isDefault()) {
      return TableScope.ofDefault();
    }
    if (shared == null) {
      shared = new SharedEnvs(host.env());
    }
    return shared.open(table);
  }

  /** For a relay or subscriber that is starting. */
  final TableScope openScope() {
    scope = original.open(fleet.table());
    return scope;
  }

  /** The disk of a relay or subscriber. Each table that ever has a name gets another folder. */
  final Disk disk() {
    return fleet.table().isDefault()
        ? host.disk()
        : fleet.table().folderIn(host.disk()).folder(fleet.label());
  }

  /** Ends a twin whose table was dropped. */
  final void retire() {
    original.twins.remove(this);
    scope.close();
    onRetired();
  }

  void onRetired() {}

  abstract void boot();

  final boolean running() {
    return host.isUp() && !host.isPaused();
  }

  /** A simulated process that has ended leaves its tables' memory behind. */
  void freeMemory() {}

  /** Loses the disk's content; the process must be down. */
  void wipe() {
    host.disk().wipe();
  }
}
