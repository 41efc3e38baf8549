package io.tidemark.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleCoresTest {
  private static final long SECOND = 1_000_000_000;

  @TempDir private Path root;
  private IdleCores cores;
  private final long[] idleTicks = new long[32];
  private long seconds;

  @BeforeEach
  void start() throws IOException {
    cores = new IdleCores(root);
    write("proc/self/cgroup", "0::/\n");
    allow("0-2,5");
  }

  @Test
  void aWholeCoreMustHaveBeenIdleAmongThoseThatItMayUse() throws IOException {
    assertThat(afterASecond(100, 100, 100)).as("nothing to compare with").isFalse();
    assertThat(afterASecond(30, 30, 30, 0, 0, 10)).isTrue();
    assertThat(afterASecond(30, 30, 30, 100, 100, 0)).isFalse();
  }

  @Test
  void aLargeMachineMustHaveAnEighthIdle() throws IOException {
    allow("0-31");
    afterASecond();
    assertThat(afterASecond(100, 100, 100)).isFalse();
    assertThat(afterASecond(100, 100, 100, 100)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "0::/, cpu.stat",
    "0::/bidders/one, bidders/cpu.stat",
    "'4:cpu,cpuacct:/docker/hidden', cpu/cpu.stat"
  })
  void coresBeyondAQuotaAreNotSpare(String group, String stat) throws IOException {
    write("proc/self/cgroup", "5:memory:/other\n" + group + "\n");
    write("sys/fs/cgroup/" + stat, "nr_periods 9\nnr_throttled 3\n");
    afterASecond();
    assertThat(afterASecond(100, 100)).isTrue();
    write("sys/fs/cgroup/" + stat, "nr_periods 19\nnr_throttled 4\n");
    assertThat(afterASecond(100, 100)).isFalse();
    assertThat(afterASecond(100, 100)).isTrue();
  }

  @Test
  void whatIsOldOrCannotBeReadShowsNoSpareCore() throws IOException {
    afterASecond();
    for (int core = 0; core < idleTicks.length; core++) {
      idleTicks[core] += 6000;
    }
    seconds += 60;
    assertThat(afterASecond()).isFalse();
    assertThat(afterASecond(100, 100)).isTrue();
    allow("all");
    assertThat(afterASecond(100, 100)).isFalse();
    allow("0-2,5");
    assertThat(afterASecond()).as("since the boot").isFalse();
    Files.delete(root.resolve("proc/self/cgroup"));
    assertThat(afterASecond(100, 100)).isFalse();
  }

  /** The first cores were idle for so many ticks of a hundred, and the others for none. */
  private boolean afterASecond(int... idle) throws IOException {
    seconds++;
    var stat = new StringBuilder("cpu  1 2 3 4 5 6 7 8 0 0\n");
    for (int core = 0; core < idleTicks.length; core++) {
      idleTicks[core] += core < idle.length ? idle[core] : 0;
      long busy = 100 * seconds - idleTicks[core];
      stat.append("cpu%d %d 0 0 %d 0 0 0 0 0 0\n".formatted(core, busy, idleTicks[core]));
    }
    write("proc/stat", stat + "intr 1 2\n");
    return cores.hasSpare(seconds * SECOND);
  }

  private void allow(String list) throws IOException {
    write("proc/self/status", "Name:\tjava\nCpus_allowed:\t27\nCpus_allowed_list:\t" + list + "\n");
  }

  private void write(String name, String text) throws IOException {
    Path file = root.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }
}
