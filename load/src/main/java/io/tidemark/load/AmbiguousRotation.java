package io.tidemark.load;

/**
 * The record does not show which file is which. A rotation that is under way may look so for a
 * moment. If it lasts, the message is the question for the user.
 */
final class AmbiguousRotation extends Exception {
  private static final long serialVersionUID = 1L;

  AmbiguousRotation(String question) {
    super(question, null, false, false);
  }
}
