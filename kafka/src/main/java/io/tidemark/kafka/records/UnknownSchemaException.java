package io.tidemark.kafka.records;

/** No registry that answers has a record's schema, though one may be about to hear of it. */
public final class UnknownSchemaException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final int id;

  UnknownSchemaException(int id, String what) {
    super("the schema registry has no " + what);
    this.id = id;
  }

  /** The id with which the record begins. */
  public int id() {
    return id;
  }
}
