package io.tidemark.suite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuiteTest {
  static class Mixed {
    @Test
    void fails() {
      throw new AssertionError("two\nlines");
    }

    @Test
    void skips() {
      abort("no tool");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void odd(int number) {
      assertThat(number).isOdd();
    }

    @Example
    boolean property() {
      return false;
    }
  }

  static class Unprepared {
    @BeforeAll
    static void prepare() {
      fail("no cluster");
    }

    @Test
    void neverRuns() {
      throw new AssertionError();
    }
  }

  @ParameterizedClass
  @ValueSource(ints = {1, 2})
  record Repeated(int number) {
    @Test
    void odd() {
      assertThat(number).isOdd();
    }
  }

  private static List<String> run(Class<?> tests, int parts) {
    var results = new ArrayList<Result>();
    for (int part = 0; part < parts; part++) {
      Worker.run(List.of(tests.getName()), part, parts, results::add);
    }
    assertThat(results)
        .allSatisfy(result -> {
          assertThat(result.className()).isEqualTo(tests.getName());
          assertThat(result.line().lines().map(Result::parse)).containsExactly(result);
        });
    return results.stream().map(result -> result.outcome() + " " + result.test()).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7})
  void thePartsOfAClassRunEachTestOnce(int parts) {
    assertThat(run(Mixed.class, parts))
        .containsExactlyInAnyOrder(
            "FAILED fails()",
            "SKIPPED skips()",
            "PASSED odd(int)[1]",
            "FAILED odd(int)[2]",
            "FAILED property");
  }

  @Test
  void soDoThoseOfAParameterizedClass() {
    assertThat(run(Repeated.class, 2)).hasSize(2).isEqualTo(run(Repeated.class, 1));
  }

  @Test
  void aClassThatCannotBeSetUpFails() {
    assertThat(run(Unprepared.class, 1)).containsExactly("FAILED " + Unprepared.class.getName());
  }

  @Test
  void aPlanCoversEveryClassWhateverTheTimesSay() {
    var classes = IntStream.range(0, 20).mapToObj(i -> "C" + i).toList();
    var module = new TestModule(Path.of("."), List.of(), classes);

    List<Job> jobs = Job.plan(List.of(module), Map.of("C3", 130L, "C4", 12L, "Gone", 500L));

    assertThat(jobs)
        .extracting(Job::name)
        .doesNotHaveDuplicates()
        .startsWith("C3-1of3", "C3-2of3", "C3-3of3");
    assertThat(jobs.stream().filter(job -> job.part() == 0).flatMap(job -> job.classes().stream()))
        .containsExactlyInAnyOrderElementsOf(classes);
  }
}
