package io.tidemark.cli;

import io.tidemark.s3.S3Path;
import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;

/** Reads an argument that may be in object storage. */
public final class StorePaths implements ITypeConverter<Path> {
  @Override
  public Path convert(String argument) throws Exception {
    return Quantities.converter(text -> S3Path.parse(text).orElseGet(() -> LocalPaths.parse(text)))
        .convert(argument);
  }
}
