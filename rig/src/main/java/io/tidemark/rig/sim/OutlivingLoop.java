package io.tidemark.rig.sim;

import io.tidemark.core.io.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A loop that can run one last task after its process has ended. */
final class OutlivingLoop implements Loop {
  private final Loop loop;
  private @Nullable ArrayDeque<Runnable> last;

  OutlivingLoop(Loop loop) {
    this.loop = loop;
  }

  void outlive(Runnable task) {
    last = new ArrayDeque<>(List.of(task));
    while (!last.isEmpty()) {
      last.remove().run();
    }
  }

  @Override
  public void execute(Runnable task) {
    if (last == null) {
      loop.execute(task);
    } else {
      last.add(task);
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, task);
  }
}
