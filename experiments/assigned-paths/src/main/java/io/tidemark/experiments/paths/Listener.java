package io.tidemark.experiments.paths;

import io.tidemark.core.io.Link;
import java.util.function.Consumer;

/** A link's receiver, made of two functions. */
record Listener(Consumer<Message> onMessage, Runnable onClosed) implements Link.Receiver {
  @Override
  public void onFrame(byte[] frame) {
    onMessage.accept(Message.fromBytes(frame));
  }

  @Override
  public void onClose(String reason) {
    onClosed.run();
  }
}
