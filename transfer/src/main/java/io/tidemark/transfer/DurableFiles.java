package io.tidemark.transfer;

import io.tidemark.s3.ObjectUpload;
import io.tidemark.s3.S3Path;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.util.UUID;

/** Makes what a command has written outlast a power cut. */
public final class DurableFiles {
  /** It may close the stream. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private DurableFiles() {}

  /** Writes a file or an object, which appears only once it is whole, in the place of any other. */
  public static void replace(Path file, Content content, FileAttribute<?>... attributes)
      throws IOException {
    if (file instanceof S3Path object) {
      upload(object.upload(true), content);
      return;
    }
    Path partial = file.resolveSibling("." + file.getFileName() + "." + UUID.randomUUID());
    partial.toFile().deleteOnExit();
    try {
      try (OutputStream out = Files.newOutputStream(Files.createFile(partial, attributes))) {
        content.writeTo(out);
      }
      rename(partial, file);
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** Writes a file or an object that must be new. Only a crash can leave part of a file. */
  public static void create(Path file, Content content, FileAttribute<?>... attributes)
      throws IOException {
    if (file instanceof S3Path object) {
      upload(object.upload(false), content);
      return;
    }
    Files.createFile(file, attributes);
    try (OutputStream out = Files.newOutputStream(file)) {
      content.writeTo(out);
      sync(file);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  private static void upload(ObjectUpload upload, Content content) throws IOException {
    try {
      content.writeTo(upload);
      upload.commit();
    } finally {
      upload.end();
    }
  }

  /** Makes a folder unless there is one. A bucket needs none. */
  public static void makeFolder(Path folder, FileAttribute<?>... attributes) throws IOException {
    if (!(folder instanceof S3Path)) {
      Files.createDirectories(folder, attributes);
    }
  }

  /** Gives a finished file its name, which then never stands for less than all of it. */
  public static void rename(Path finished, Path name) throws IOException {
    sync(finished);
    Files.move(finished, name, StandardCopyOption.ATOMIC_MOVE);
    sync(name.toAbsolutePath().resolveSibling("."));
  }

  /** Syncs a file, or the names in a folder. */
  public static void sync(Path path) throws IOException {
    if (path instanceof S3Path) {
      return;
    }
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
