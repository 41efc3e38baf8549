package io.tidemark.net;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The hosts whose callers are let in and never prove who they are. A hello comes before TLS, so
 * anybody can claim any priority in it.
 */
final class Strangers {
  /** More than are let in during the few rounds that a handshake takes. */
  private static final int MAX_UNPROVED = 256;

  private static final int MAX_HOSTS = 10_000;

  /** How many of each host's callers have been let in since one last proved itself. */
  private final SequencedMap<String, Integer> unproved = new LinkedHashMap<>();

  void onAdmitted(String host) {
    unproved.putLast(host, Math.min(MAX_UNPROVED, unproved.getOrDefault(host, 0) + 1));
    if (unproved.size() > MAX_HOSTS) {
      unproved.pollFirstEntry();
    }
  }

  void onProved(String host) {
    unproved.remove(host);
  }

  boolean includes(String host) {
    return unproved.getOrDefault(host, 0) == MAX_UNPROVED;
  }
}
