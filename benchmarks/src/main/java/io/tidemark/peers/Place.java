package io.tidemark.peers;

import io.tidemark.net.Address;

/**
 * Where one node runs.
 *
 * @param role as traces spell it
 * @param index among those of its role, from 0
 */
record Place(String role, int index, Address address) {
  static final String ORIGIN = "origin";
  static final String RELAY = "relay";

  /** Each zone has one origin and one relay. */
  static final int ZONES = 3;

  String name() {
    return role + "-" + (index + 1);
  }

  int zone() {
    return index % ZONES;
  }

  /** The place of a helper on the same machine. A server has five ports. */
  Place beside(String helper, int portsUp) {
    return new Place(helper, index, address.withPort(address.port() + portsUp));
  }
}
