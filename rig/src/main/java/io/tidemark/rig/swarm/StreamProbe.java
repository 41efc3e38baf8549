package io.tidemark.rig.swarm;

import io.tidemark.core.Node;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Stands in for the stream, to show what a transfer does to it: a child pings its parent on a
 * schedule, and the answers add up to the bytes of 2,000 changes a second.
 */
final class StreamProbe implements Link.Receiver {
  private static final Duration EVERY = Duration.ofMillis(50);
  private static final int ANSWER_BYTES = 10_000;

  /** Like the real stream, it reports the least delay of each 200 ms. */
  private static final int ANSWERS_A_PERIOD = 4;

  private final Env env;
  private final Consumer<Duration> onDelay;
  private final Histogram micros = new ConcurrentHistogram(2);
  private long leastNanos = Long.MAX_VALUE;
  private long leastOfPeriodNanos = Long.MAX_VALUE;
  private long answers;

  StreamProbe(Env env, Consumer<Duration> onDelay) {
    this.env = env;
    this.onDelay = onDelay;
    env.loop().execute(() -> env.network().listen(Plane.STREAM, Echo::new));
  }

  void follow(Node parent) {
    env.loop()
        .execute(() -> {
          Link link = env.network().connect(parent.address(), Plane.STREAM, this);
          env.every(EVERY, () -> link.send(new Encoder().i64(env.clock().nanos()).toBytes()));
        });
  }

  void reset() {
    micros.reset();
  }

  /** The median, the 99th percentile and the worst of the round trips, in microseconds. */
  String summary() {
    return micros.getValueAtPercentile(50)
        + " "
        + micros.getValueAtPercentile(99)
        + " "
        + micros.getMaxValue();
  }

  @Override
  public void onFrame(byte[] frame) {
    long nanos = env.clock().nanos() - new Decoder(frame).i64();
    micros.recordValue(nanos / 1000);
    leastNanos = Math.min(leastNanos, nanos);
    leastOfPeriodNanos = Math.min(leastOfPeriodNanos, nanos);
    if (++answers % ANSWERS_A_PERIOD == 0) {
      onDelay.accept(Duration.ofNanos(leastOfPeriodNanos - leastNanos));
      leastOfPeriodNanos = Long.MAX_VALUE;
    }
  }

  @Override
  public void onClose(String reason) {}

  private record Echo(Link link) implements Link.Receiver {
    @Override
    public void onFrame(byte[] frame) {
      link.send(Arrays.copyOf(frame, ANSWER_BYTES));
    }

    @Override
    public void onClose(String reason) {}
  }
}
