package io.tidemark.bulk;

import io.tidemark.core.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether the disk works. After a failure, it is left alone until a trial write succeeds. */
final class DiskHealth {
  private static final Logger LOG = LoggerFactory.getLogger(DiskHealth.class);
  private static final Duration RETRY = Duration.ofSeconds(1);

  private static final int HUNG_SECONDS = 10;

  private final SwarmHost site;
  private final Runnable onChange;
  private volatile @Nullable String problem;

  /** How to fail each call that is out. */
  private final Map<Object, Consumer<Exception>> calls = new LinkedHashMap<>();

  private int stillSeconds;
  private boolean watching;
  private boolean hung;

  DiskHealth(SwarmHost site, Runnable onChange) {
    this.site = site;
    this.onChange = onChange;
  }

  /** Safe on any thread. */
  @Nullable String problem() {
    return problem;
  }

  boolean works() {
    return problem == null;
  }

  /**
   * As {@link SwarmHost#offload}, but a subscriber's calls fail once none has ended for a while,
   * and until the disk is back, so that it goes on from memory.
   */
  <T> void call(Callable<T> work, Consumer<T> then, Consumer<Exception> failed) {
    if (hung) {
      site.later(Duration.ZERO, () -> failed.accept(noAnswer()));
      return;
    }
    var call = new Object();
    calls.put(call, failed);
    if (!watching && site.self.role() == Role.SUBSCRIBER) {
      stillSeconds = 0;
      watchLater();
    }
    site.offload(
        work,
        value -> end(call, () -> then.accept(value)),
        failure -> end(call, () -> failed.accept(failure)));
  }

  private void end(Object call, Runnable outcome) {
    stillSeconds = 0;
    if (calls.remove(call) != null) {
      outcome.run();
    }
  }

  /** It counts its own turns, so that a pause of the whole process blames no disk. */
  private void watchLater() {
    watching = true;
    site.later(
        Duration.ofSeconds(1),
        () -> {
          watching = false;
          if (calls.isEmpty()) {
            return;
          }
          if (++stillSeconds < HUNG_SECONDS) {
            watchLater();
            return;
          }
          hung = true;
          failed(noAnswer());
          List<Consumer<Exception>> out = List.copyOf(calls.values());
          calls.clear();
          out.forEach(each -> each.accept(noAnswer()));
        });
  }

  private static IOException noAnswer() {
    return new IOException("the disk does not answer");
  }

  void failed(Exception cause) {
    if (works()) {
      problem = "cannot keep chunks on disk: " + cause.getMessage();
      LOG.warn("{}", problem);
      retryLater();
      site.later(Duration.ZERO, onChange);
    }
  }

  private void retryLater() {
    site.later(
        site.env.jitter(RETRY),
        () -> site.offload(this::probe, _ -> recovered(), _ -> retryLater()));
  }

  private boolean probe() throws IOException {
    site.store.probe();
    return true;
  }

  private void recovered() {
    LOG.info("The disk takes chunks again");
    hung = false;
    problem = null;
    onChange.run();
  }
}
