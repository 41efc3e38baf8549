package io.tidemark.cli;

import picocli.CommandLine.ITypeConverter;

/** Takes a writer's name as {@code writers} lists it. */
public final class WriterName implements ITypeConverter<String> {
  /** How the empty name is shown. */
  public static final String NONE = "(no name)";

  @Override
  public String convert(String listed) {
    return listed.equals(NONE) ? "" : listed;
  }
}
