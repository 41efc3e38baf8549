package io.tidemark.rig.roles;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Shortage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShortageMeterTest {
  @TempDir Path proc;

  @Test
  void onlyUrgentThreadsAndTheProcessesOwnCoresCount() throws IOException {
    write("7/status", "Name:\tjava\nCpus_allowed_list:\t1-2\n");
    cores("0 0 0 0 0 0 0 0", "0 0 0 0 0 0 0 0");
    thread(7, "stream (a)", 0, 900_000_000);
    var meter = new ShortageMeter(proc, 7);

    cores("0 0 0 100 0 0 0 0", "50 10 5 15 5 0 5 10");
    thread(7, "stream (a)", 0, 940_000_000);
    thread(8, "worker", 10, 700_000_000);
    thread(9, "C1 CompilerThre", 0, 600_000_000);
    Shortage shortage = meter.sample();

    assertThat(shortage.waitedMicros()).isEqualTo(40_000);
    assertThat(shortage.busyPercent()).isEqualTo(80);
    assertThat(shortage.stolenPercent()).isEqualTo(10);
  }

  @Test
  void itReadsThisKernelsFiles() throws IOException {
    var meter = new ShortageMeter(ProcessHandle.current().pid());
    for (long until = Event.now() + 100_000; Event.now() < until; ) {
      Thread.onSpinWait();
    }
    assertThat(meter.sample().busyPercent()).isBetween(0L, 100L);
  }

  private void cores(String others, String ours) throws IOException {
    write(
        "stat",
        "cpu  1 1 1 1 1 1 1 1 0 0\ncpu0 %s 0 0\ncpu1 %s 0 0\ncpu2 %s 0 0\nintr 5\n"
            .formatted(others, ours, ours));
  }

  private void thread(int id, String name, int nice, long waitedNanos) throws IOException {
    write("7/task/" + id + "/schedstat", "5 " + waitedNanos + " 3\n");
    write(
        "7/task/" + id + "/stat",
        "%d (%s) S %s%d 3 0\n".formatted(id, name, "0 ".repeat(15), nice));
  }

  private void write(String file, String text) throws IOException {
    Files.createDirectories(proc.resolve(file).getParent());
    Files.writeString(proc.resolve(file), text);
  }
}
