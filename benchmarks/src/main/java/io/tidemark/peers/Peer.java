package io.tidemark.peers;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A running system that carries changes to readers. */
interface Peer {
  enum Fault {
    NONE,
    KILL_LEADER,
    FREEZE_LEADER,
    /** Kills one relay and freezes another. */
    RELAYS
  }

  /** Sends the changes after the first position, through the second. One thread calls it. */
  void send(int after, int through);

  void strike(Fault fault) throws IOException;

  /** For each reader, when it showed each change. */
  List<Sightings> sightings();

  /** A reader's rows at the end. */
  Map<String, Map<String, String>> rows(int reader);

  /** Further figures, as {@code key=value}. */
  String figures();
}
