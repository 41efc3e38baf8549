package io.tidemark.origin.control;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.fleet.Invitation;

/**
 * Which subscribers of another history are let in.
 *
 * @param step see {@link Wave#share}; 0 while adoption is closed
 * @param openedMillis when it was last opened; 0 if it never was
 */
public record AdoptionState(int step, Invitation invitation, long openedMillis) {
  static final AdoptionState CLOSED = new AdoptionState(0, Invitation.NONE, 0);

  /** One from an earlier epoch may be void for the whole fleet, so the waves start again. */
  AdoptionState opened(Invitation next, long nowMillis) {
    boolean underWay = step > 0 && invitation.opened().epoch() == next.opened().epoch();
    return new AdoptionState(underWay ? step : 1, next, nowMillis);
  }

  AdoptionState moved(Command.Adopt command) {
    if (command.fromStep() != step) {
      return this;
    }
    return new AdoptionState(
        command.toStep(), command.toStep() == 0 ? Invitation.NONE : invitation, openedMillis);
  }

  void write(FieldWriter out) {
    out.uint(1, step).message(2, invitation::write).uint(3, openedMillis);
  }

  static AdoptionState read(FieldReader in) {
    return new AdoptionState(
        in.upTo(1, Wave.LAST_STEP), in.message(2, Invitation::read), in.uint(3));
  }
}
