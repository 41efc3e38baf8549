package io.tidemark.cli.accidents;

import io.tidemark.cli.Main;
import io.tidemark.net.Address;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;

/** Runs a node that lists every change to its files, for {@link DiskSteps} to repeat. */
public final class TracedMain {
  static final String FILE_PROPERTY = "trace";

  private TracedMain() {}

  /** Defines the real disk before anything loads it, with this class in place of the JDK. */
  public static void main(String[] args) throws Exception {
    var files = ClassFile.of();
    try (var in = Address.class.getResourceAsStream("FileDisk.class")) {
      var redirect = ClassTransform.transformingMethodBodies(TracedMain::redirect);
      MethodHandles.privateLookupIn(Address.class, MethodHandles.lookup())
          .defineClass(files.transformClass(files.parse(in.readAllBytes()), redirect));
    }
    Main.main(args);
  }

  private static void redirect(CodeBuilder code, CodeElement step) {
    ClassDesc file = ClassDesc.of(TracedFile.class.getName());
    if (step instanceof NewObjectInstruction made
        && made.className().name().equalsString("java/io/RandomAccessFile")) {
      code.new_(file);
    } else if (step instanceof InvokeInstruction call) {
      String name = call.name().stringValue();
      switch (call.owner().asInternalName() + "." + name) {
        case "java/io/RandomAccessFile.<init>" -> code.invokespecial(file, name, call.typeSymbol());
        case "java/nio/file/Files.move", "java/nio/file/Files.deleteIfExists" ->
            code.invokestatic(ClassDesc.of(TracedMain.class.getName()), name, call.typeSymbol());
        default -> code.with(step);
      }
    } else {
      code.with(step);
    }
  }

  private static synchronized void trace(String kind, Object path, String... more)
      throws IOException {
    String line =
        System.nanoTime() + "\t" + kind + "\t" + path + "\t" + String.join("\t", more) + "\n";
    Path trace = Path.of(System.getProperty(FILE_PROPERTY));
    Files.writeString(trace, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  public static Path move(Path from, Path to, CopyOption... options) throws IOException {
    Files.move(from, to, options);
    trace("rename", from, to.toString());
    return to;
  }

  public static boolean deleteIfExists(Path file) throws IOException {
    boolean existed = Files.deleteIfExists(file);
    if (existed) {
      trace("delete", file);
    }
    return existed;
  }

  /** It has an id, since its name can change while it is open. */
  public static final class TracedFile extends RandomAccessFile {
    private final File file;
    private final String id = UUID.randomUUID().toString();

    public TracedFile(File file, String mode) throws IOException {
      super(file, mode);
      this.file = file;
      trace("open", file, id);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      long position = getFilePointer();
      super.write(bytes, offset, length);
      byte[] written = Arrays.copyOfRange(bytes, offset, offset + length);
      trace("write", file, id, "" + position, Base64.getEncoder().encodeToString(written));
    }

    @Override
    public void setLength(long length) throws IOException {
      super.setLength(length);
      trace("truncate", file, id, "" + length);
    }
  }
}
