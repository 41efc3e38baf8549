package io.tidemark.rig.history;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * The events of one file. A number is stored as its difference from the same component of the last
 * such event, so most events take 6 to 16 bytes, and a thousand subscribers' files stay small.
 */
final class EventCodec {
  static final int FORMAT = 7;

  private record Shape(Constructor<?> constructor, List<Method> components) {}

  private static final List<Class<?>> KINDS =
      Stream.of(Event.class.getPermittedSubclasses())
          .sorted(Comparator.comparing(Class::getName))
          .toList();
  private static final List<Shape> SHAPES = KINDS.stream().map(EventCodec::shape).toList();

  private final long[][] previous =
      SHAPES.stream().map(shape -> new long[shape.components().size()]).toArray(long[][]::new);

  void write(Event event, DataOutputStream out) throws IOException {
    int kind = KINDS.indexOf(event.getClass());
    out.writeByte(kind);
    Object[] values = values(event);
    for (int i = 0; i < values.length; i++) {
      if (values[i] instanceof Long number) {
        writeSigned(number - previous[kind][i], out);
        previous[kind][i] = number;
      } else {
        out.writeUTF((String) values[i]);
      }
    }
  }

  Event read(DataInputStream in) throws IOException {
    int kind = in.readUnsignedByte();
    List<Method> components = SHAPES.get(kind).components();
    var values = new Object[components.size()];
    for (int i = 0; i < values.length; i++) {
      if (components.get(i).getReturnType() == long.class) {
        previous[kind][i] += readSigned(in);
        values[i] = previous[kind][i];
      } else {
        values[i] = in.readUTF();
      }
    }
    return create(kind, values);
  }

  /** The same event on another clock. */
  static Event retimed(Event event, LongUnaryOperator clock) {
    Object[] values = values(event);
    values[0] = clock.applyAsLong(event.micros());
    return create(KINDS.indexOf(event.getClass()), values);
  }

  private static Object[] values(Event event) {
    // Nearly all events are these, and reflection would add to each subscriber's measured cost.
    if (event instanceof Event.Visible(long micros, long position)) {
      return new Object[] {micros, position};
    }
    List<Method> components = SHAPES.get(KINDS.indexOf(event.getClass())).components();
    var values = new Object[components.size()];
    try {
      for (int i = 0; i < values.length; i++) {
        values[i] = components.get(i).invoke(event);
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("events are public records", e);
    }
    return values;
  }

  private static Event create(int kind, Object[] values) {
    try {
      return (Event) SHAPES.get(kind).constructor().newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("events are public records", e);
    }
  }

  private static Shape shape(Class<?> kind) {
    return new Shape(
        kind.getConstructors()[0],
        Stream.of(kind.getRecordComponents()).map(RecordComponent::getAccessor).toList());
  }

  private static void writeSigned(long value, DataOutputStream out) throws IOException {
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      out.writeByte((int) rest | 0x80);
    }
    out.writeByte((int) rest);
  }

  private static long readSigned(DataInputStream in) throws IOException {
    long zigzag = 0;
    for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
      next = in.readUnsignedByte();
      zigzag |= (next & 0x7fL) << shift;
    }
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }
}
