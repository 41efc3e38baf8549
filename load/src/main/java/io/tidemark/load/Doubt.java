package io.tidemark.load;

/**
 * A feed's files can be read in two ways, or in none. A rotation that is under way may look so for
 * a moment. If it lasts, the message is the question for the user.
 */
final class Doubt extends Exception {
  private static final long serialVersionUID = 1L;

  Doubt(String question) {
    super(question, null, false, false);
  }
}
