package io.tidemark.sidecar.redis;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.net.MemoryBudget;
import io.tidemark.net.Sockets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Moves one connection's bytes. It answers commands only as fast as their replies are taken, but
 * reads ahead, since most clients send a whole pipeline before they take any.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final int FLUSH_BYTES = 32 << 10;
  private static final int PIPELINE_BYTES = 16 << 20;
  private static final String CROWDED =
      "TRYAGAIN too many large commands are arriving; connect again";
  private static final String TOO_LONG =
      "ERR the pipeline is too long; send fewer commands before reading replies";

  /** A client that takes no reply for this long, while it cannot send, is waiting to send. */
  private static final int STUCK_SECONDS = 3;

  private static final int LINGER_SECONDS = 3;

  private final ReplyBuffer replies;
  private final MemoryBudget.Share requests;
  private final RedisSession session;
  private ByteBuf input = Unpooled.EMPTY_BUFFER;

  /** Where each of the commands at hand ends in the input. */
  private final int[] ends = new int[16];

  private boolean open = true;
  private boolean serving;
  private @Nullable Future<?> stuck;

  Connection(TableChoice choice, MemoryBudget budget) {
    replies = new ReplyBuffer(Sockets.ALLOCATOR, budget);
    requests = budget.share();
    session = new RedisSession(choice, replies);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (!open) {
      ((ByteBuf) bytes).release(); // The client must finish sending before it reads the refusal.
      return;
    }
    input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) bytes);
    serve(context);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (open && !serving) {
      serve(context);
    }
  }

  private void serve(ChannelHandlerContext context) {
    serving = true;
    try {
      while (open && context.channel().isWritable() && serveSome(context)) {}
    } catch (MalformedException e) {
      replies.error("ERR Protocol error: " + e.getMessage());
      open = false;
    }
    if (open && input.isReadable()) {
      input.discardSomeReadBytes();
    } else {
      dropInput();
    }
    long heldBytes = input.capacity() + session.heldBytes();
    if (open && !requests.resize(heldBytes)) {
      replies.error(CROWDED);
      open = false;
    }
    replies.send(context.channel());
    serving = false;
    if (!open) {
      hangUp(context);
    } else {
      // The buffer may double with the next read.
      readOn(
          context,
          context.channel().isWritable()
              || (input.readableBytes() < PIPELINE_BYTES && requests.add(input.capacity())));
    }
  }

  private void readOn(ChannelHandlerContext context, boolean hasRoom) {
    if (stuck != null) {
      stuck.cancel(false);
    }
    stuck =
        hasRoom
            ? null
            : context.executor().schedule(() -> refusePipeline(context), STUCK_SECONDS, SECONDS);
    context.channel().config().setAutoRead(hasRoom);
  }

  private void refusePipeline(ChannelHandlerContext context) {
    if (open) {
      open = false;
      boolean couldFit =
          input.readableBytes() < PIPELINE_BYTES && requests.couldEverAdd(input.capacity());
      replies.error(couldFit ? CROWDED : TOO_LONG);
      replies.send(context.channel());
      hangUp(context);
    }
  }

  private void hangUp(ChannelHandlerContext context) {
    dropInput();
    requests.release();
    readOn(context, true);
    context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> linger(context));
  }

  /** Closing with input unread resets the connection, and the client may lose the last reply. */
  private static void linger(ChannelHandlerContext context) {
    SslHandler tls = context.pipeline().get(SslHandler.class);
    if (tls != null) {
      tls.closeOutbound();
    } else if (context.channel() instanceof DuplexChannel socket) {
      socket.shutdownOutput();
    }
    Future<?> last = context.executor().schedule(() -> context.close(), LINGER_SECONDS, SECONDS);
    context.channel().closeFuture().addListener(_ -> last.cancel(false));
  }

  /**
   * Answers the next few commands, whose rows it first looks up at once. Says whether there were
   * any.
   */
  private boolean serveSome(ChannelHandlerContext context) {
    var commands = new ArrayList<List<byte[]>>();
    try {
      List<byte[]> words;
      while (commands.size() < ends.length && (words = Requests.next(input)) != null) {
        ends[commands.size()] = input.readerIndex();
        commands.add(words);
      }
    } catch (MalformedException e) {
      // It is met again, once those before it have their answers.
      if (commands.isEmpty()) {
        throw e;
      }
    }
    session.readAhead(commands);
    for (int i = 0;
        i < commands.size() && open && (i == 0 || context.channel().isWritable());
        i++) {
      input.readerIndex(ends[i]);
      open = commands.get(i).isEmpty() || session.handle(commands.get(i));
      if (replies.size() > FLUSH_BYTES) {
        replies.send(context.channel());
      }
    }
    return !commands.isEmpty();
  }

  private void dropInput() {
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    open = false;
    dropInput();
    requests.release();
    replies.send(context.channel());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
