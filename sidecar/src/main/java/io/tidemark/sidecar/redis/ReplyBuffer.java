package io.tidemark.sidecar.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.tidemark.net.MemoryBudget;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Collects one connection's replies, in the version of the protocol that it chose. */
final class ReplyBuffer {
  private static final int FIRST_BYTES = 2048;
  private static final int READ_WITHIN_SECONDS = 60;

  /** Connections flush long before this, so only one large reply ever needs more. */
  private static final int SMALL_BYTES = 64 << 10;

  private final ByteBufAllocator allocator;
  private final MemoryBudget budget;
  private MemoryBudget.@Nullable Share share;
  private @Nullable ByteBuf buffer;
  private int protocol = 2;

  ReplyBuffer(ByteBufAllocator allocator, MemoryBudget budget) {
    this.budget = budget;
    this.allocator = allocator;
  }

  int protocol() {
    return protocol;
  }

  void protocol(int version) {
    protocol = version;
  }

  void status(String word) {
    line('+', word);
  }

  /** The text may quote a client, so it is kept to one line. */
  void error(String text) {
    line('-', text.replaceAll("\\p{Cntrl}", " "));
  }

  void integer(long value) {
    if (value < 0) {
      line(':', Long.toString(value));
    } else {
      header(':', value);
    }
  }

  void array(int count) {
    header('*', count);
  }

  void map(int pairs) {
    header(protocol == 3 ? '%' : '*', protocol == 3 ? pairs : 2L * pairs);
  }

  void nil() {
    line(protocol == 3 ? '_' : '$', protocol == 3 ? "" : "-1");
  }

  void bulk(String text) {
    bulk(text.getBytes(UTF_8));
  }

  void bulk(byte[] bytes) {
    bulk(bytes, 0, bytes.length);
  }

  void bulk(byte[] bytes, int offset, int length) {
    makeRoom(length);
    header('$', length);
    endLine(out().writeBytes(bytes, offset, length));
  }

  /** Asks the budget before the buffer grows large, and refuses the command if it says no. */
  private void makeRoom(int bytes) {
    int needed = size() + bytes;
    if (needed > SMALL_BYTES && needed > out().capacity()) {
      int capacity = allocator.calculateNewCapacity(needed, Integer.MAX_VALUE);
      if (!share().resize(capacity)) {
        throw new Refusal(
            share().couldEverAdd(capacity - out().capacity())
                ? "TRYAGAIN too many large replies are waiting to be read"
                : "ERR the reply needs more memory than this port has; ask for less at a time");
      }
    }
  }

  private MemoryBudget.Share share() {
    if (share == null) {
      share = budget.share();
    }
    return share;
  }

  private void header(char marker, long number) {
    digits(out().writeByte(marker), number);
    endLine(out());
  }

  private static void digits(ByteBuf out, long number) {
    if (number >= 10) {
      digits(out, number / 10);
    }
    out.writeByte((int) ('0' + number % 10));
  }

  private void line(char marker, String text) {
    out().writeByte(marker).writeCharSequence(text, UTF_8);
    endLine(out());
  }

  private static void endLine(ByteBuf out) {
    out.writeShort('\r' << 8 | '\n');
  }

  private ByteBuf out() {
    if (buffer == null) {
      buffer = allocator.ioBuffer(FIRST_BYTES);
    }
    return buffer;
  }

  int size() {
    return buffer == null ? 0 : buffer.writerIndex();
  }

  /** Takes back everything since the replies had this size. */
  void truncate(int size) {
    out().writerIndex(size);
    if (out().capacity() > SMALL_BYTES) {
      out().capacity(Math.max(size, FIRST_BYTES));
      share().resize(out().capacity());
    }
  }

  /**
   * Writes what has been collected, which counts against the budget until it has left. A reader for
   * whose replies there is no room, or that takes too long over them, is hung up on.
   */
  void send(Channel channel) {
    ByteBuf collected = buffer;
    if (collected == null) {
      return;
    }
    MemoryBudget.Share held = share();
    buffer = null;
    share = null;
    int bytes = collected.capacity();
    ChannelFuture write = channel.writeAndFlush(collected);
    if (write.isDone()) {
      held.release();
    } else if (held.resize(bytes)) {
      var deadline =
          channel
              .eventLoop()
              .schedule(() -> channel.close(), READ_WITHIN_SECONDS, TimeUnit.SECONDS);
      write.addListener(_ -> {
        deadline.cancel(false);
        held.release();
      });
    } else {
      held.release();
      channel.close();
    }
  }
}
