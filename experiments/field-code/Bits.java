import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A string of bits, written or read from its start. */
final class Bits {
  static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  final byte[] bytes;
  long at;

  Bits() {
    this(new byte[16 << 20]);
  }

  Bits(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Up to 56 bits. */
  void put(long value, int bits) {
    int i = (int) (at >> 3);
    WORD.set(bytes, i, (long) WORD.get(bytes, i) | value << (at & 7));
    at += bits;
  }

  long get(int bits) {
    long value = (long) WORD.get(bytes, (int) (at >> 3)) >>> (at & 7) & ((1L << bits) - 1);
    at += bits;
    return value;
  }

  void small(long value) {
    int bits = 63 - Long.numberOfLeadingZeros(value + 1);
    put(1L << bits, bits + 1);
    put(value + 1 - (1L << bits), bits);
  }

  long small() {
    int bits = 0;
    while (get(1) == 0) bits++;
    return get(bits) + (1L << bits) - 1;
  }

  /** A rank in a list, in about as many bits as its logarithm and four more. */
  void rank(int rank) {
    int bits = 31 - Integer.numberOfLeadingZeros(rank + 2);
    put(bits - 1, 4);
    put(rank + 2 - (1 << bits), bits);
  }

  int rank() {
    int bits = (int) get(4) + 1;
    return (int) get(bits) + (1 << bits) - 2;
  }

  void align() {
    at = (at + 7) & ~7L;
  }
}
