package io.tidemark.kafka.records;

import com.google.protobuf.AnyProto;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.EmptyProto;
import com.google.protobuf.FieldMaskProto;
import com.google.protobuf.StructProto;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import io.tidemark.formats.FormatException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Compiled {@code .proto} files, linked to each other and to the well-known types. */
final class ProtobufFiles {
  private final List<FileDescriptor> files =
      new ArrayList<>(
          List.of(
              AnyProto.getDescriptor(),
              DescriptorProtos.getDescriptor(),
              DurationProto.getDescriptor(),
              EmptyProto.getDescriptor(),
              FieldMaskProto.getDescriptor(),
              StructProto.getDescriptor(),
              TimestampProto.getDescriptor(),
              WrappersProto.getDescriptor()));

  /** Each file comes after those that it imports. */
  ProtobufFiles(List<FileDescriptorProto> compiled) {
    for (FileDescriptorProto file : compiled) {
      try {
        // A registry does not list the imports that it has built in, such as its own options.
        files.add(FileDescriptor.buildFrom(file, files.toArray(FileDescriptor[]::new), true));
      } catch (DescriptorValidationException e) {
        throw new FormatException(String.valueOf(e.getMessage()), e);
      }
    }
  }

  /** For records of the message with this full name. */
  ValueDecoder decoder(String name) {
    return files.stream()
        .flatMap(file -> withNested(file.getMessageTypes()))
        .filter(type -> type.getFullName().equals(name))
        .findAny()
        .map(ProtobufDecoder::new)
        .orElseThrow(() ->
            new FormatException(
                "it has no message %s. Its last file has %s"
                    .formatted(
                        name,
                        files.getLast().getMessageTypes().stream()
                            .map(Descriptor::getFullName)
                            .toList())));
  }

  private static Stream<Descriptor> withNested(List<Descriptor> types) {
    return types.stream()
        .flatMap(type -> Stream.concat(Stream.of(type), withNested(type.getNestedTypes())));
  }

  /** For a record that begins with the path to its message in the last file, as a registry's do. */
  byte[] indexedToJson(byte[] bytes) {
    var in = CodedInputStream.newInstance(bytes);
    Descriptor type;
    try {
      int depth = in.readSInt32();
      if (depth < 0) {
        throw new IOException("its path has a negative length");
      }
      type = files.getLast().getMessageTypes().get(depth == 0 ? 0 : in.readSInt32());
      for (int level = 1; level < depth; level++) {
        type = type.getNestedTypes().get(in.readSInt32());
      }
    } catch (IOException | IndexOutOfBoundsException e) {
      throw new FormatException("the record names no message of its schema", e);
    }
    return new ProtobufDecoder(type)
        .toJson(Arrays.copyOfRange(bytes, in.getTotalBytesRead(), bytes.length));
  }
}
