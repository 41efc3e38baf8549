package io.tidemark.stream.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Selection;
import io.tidemark.core.Slice;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Env;
import io.tidemark.simkit.Seed;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CodebookTest {
  private final Simulation sim = new Simulation(Seed.fresh());
  private final Env env = sim.host("relay").env();
  private final Window window = new Window(env.clock(), () -> 8 << 20);
  private final Codebooks books = new Codebooks(env, window);
  private String name = "segment-of-interest-";
  private Supplier<Object> keys = () -> sim.random().nextInt(100_000);

  @Test
  void aRunComesBackWholeAndOpensWithoutTheCodebook() {
    List<Batch> older = save(2, 3);
    Codebook book = learnt(Codebook.NONE);
    // One is stored compressed, one run is too long to code, and the clock of saves goes both ways.
    for (List<Batch> run :
        List.of(List.<Batch>of(), older, save(1, 1), save(5, 8), save(1, 60), save(3, 400))) {
      for (Codebook used : List.of(book, Codebook.NONE)) {
        List<Batch> got = read(write(used, run), sent(used));
        byte[] stored = new Encoder().list(got, Batch::encode).toBytes();
        List<Batch> reopened =
            Decoder.whole(stored, in -> Batches.decodeVerified(in, Selection.WHOLE));
        assertThat(reopened.stream().map(Batch::repacked).toList())
            .as("relays must seal the same bytes")
            .usingRecursiveComparison()
            .isEqualTo(run);
        assertThat(reopened.stream().map(Batch::changes))
            .containsExactlyElementsOf(run.stream().map(Batch::changes).toList());
      }
    }
  }

  @Test
  void damageOrAnotherCodebookNeverGivesOtherChanges() {
    Codebook book = learnt(Codebook.NONE);
    List<Batch> run = save(2, 8);
    byte[] wire = write(book, run);
    for (int bit = 0; bit < wire.length * 8; bit++) {
      byte[] damaged = wire.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      try {
        assertThat(read(damaged, book).stream().map(Batch::changes).toList())
            .isEqualTo(run.stream().map(Batch::changes).toList());
      } catch (MalformedException _) {
        // Refused, which is as good.
      }
    }
    for (Codebook other : List.of(Codebook.NONE, learnt(book))) {
      assertThatThrownBy(() -> read(wire, other)).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void onlyABatchThatTheReaderAlreadyHasGoesUnchecked() {
    List<Batch> run = save(2, 1);
    byte[] wire = write(Codebook.NONE, run);
    wire[wire.length - 1] ^= 1;
    long end = run.getLast().through();

    assertThat(Codebook.NONE.read(new Decoder(wire), Selection.WHOLE, end)).hasSize(2);
    assertThatThrownBy(() -> Codebook.NONE.read(new Decoder(wire), Selection.WHOLE, end - 1))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void aDamagedCodebookIsRefusedAsBadInput() {
    Codebook book = learnt(Codebook.NONE);
    byte[] wire = write(book, save(1, 8));
    for (int round = 0; round < 200; round++) {
      var out = new Encoder();
      book.encode(out);
      out.array()[sim.random().nextInt(200)] ^= (byte) (1 + sim.random().nextInt(255));
      try {
        read(wire, Decoder.whole(out.toBytes(), Codebook::decode)).forEach(Batch::verify);
      } catch (MalformedException _) {
        // Any other exception would stop the node.
      }
    }
  }

  @Test
  void smallBatchesShrinkAndDoSoAgainOnceTheTrafficHasChanged() {
    Codebook first = learnt(Codebook.NONE);
    List<Batch> run = save(1, 4);
    assertThat(write(first, run).length).isLessThan(write(Codebook.NONE, run).length / 2);

    name = "a-wholly-new-family-of-CAMPAIGNS/";
    Codebook second = learnt(first);
    run = save(1, 4);
    assertThat(write(second, run).length).isLessThan(write(first, run).length * 3 / 4);
  }

  @Test
  void aSliceHasTheWholeTablesCodebookUntilItCanBeGivenABetterOneOfItsOwn() {
    keys = () -> UUID.nameUUIDFromBytes(("" + sim.random().nextInt(1_000)).getBytes(UTF_8));
    Selection slice = Selection.of(new Slice(1, 16));
    Codebook shared = learnt(Codebook.NONE, slice);
    assertThat(books.next(shared, Selection.WHOLE, 20)).isSameAs(shared);

    save(8_000, 8);
    Codebook own = shared;
    for (int second = 0; second < 3; second++) {
      sim.runFor(Duration.ofSeconds(1));
      own = books.next(own, slice, 20);
    }
    List<Batch> run = save(8, 100).stream().map(batch -> Excerpts.cut(batch, slice)).toList();
    byte[] wire = write(own, run);
    assertThat(wire.length).isLessThan(write(shared, run).length * 9 / 10);
    assertThat(sent(own).read(new Decoder(wire), slice, 0).stream().map(Batch::raw))
        .containsExactlyElementsOf(run.stream().map(Batch::raw).toList());

    save(8_000, 8);
    assertThat(learnt(own, slice)).as("it follows the traffic too").isNotIn(own, shared);
  }

  @Test
  void aCrowdOfChildrenIsGivenANewCodebookAFewAtATime() {
    Codebook book = learnt(Codebook.NONE);
    sim.runFor(Duration.ofSeconds(1));
    assertThat(
            IntStream.range(0, 2000)
                .filter(_ -> books.next(Codebook.NONE, Selection.WHOLE, 20).equals(book))
                .count())
        .isBetween(1L, 20L);
  }

  @Test
  void roundsThatComeSeldomBringItToMoreChildrenEach() {
    Codebook book = learnt(Codebook.NONE);
    sim.runFor(Duration.ofSeconds(1));
    assertThat(
            IntStream.range(0, 2000)
                .filter(_ -> books.next(Codebook.NONE, Selection.WHOLE, 100).equals(book))
                .count())
        .isBetween(50L, 100L);
  }

  /** Saves enough to learn from, and waits for the codebook after this one. */
  private Codebook learnt(Codebook held) {
    return learnt(held, Selection.WHOLE);
  }

  private Codebook learnt(Codebook held, Selection selection) {
    save(800, 8);
    for (int second = 0; second < 100; second++) {
      Codebook next = books.next(held, selection, 20);
      if (!next.equals(held)) {
        return next;
      }
      sim.runFor(Duration.ofSeconds(1));
    }
    throw new AssertionError("nothing was learnt");
  }

  private List<Batch> save(int batches, int changesEach) {
    var run = new ArrayList<Batch>();
    while (run.size() < batches) {
      var changes = new ArrayList<Change>();
      while (changes.size() < changesEach) {
        changes.add(
            Change.setTags(
                "user-" + keys.get(),
                Map.of(name + sim.random().nextInt(50), "expires-at-" + sim.random().nextInt(99))));
      }
      long millis = 1_800_000_000_000L + sim.random().nextInt(10_000);
      run.add(Batch.of(window.head(), window.chain(), millis, List.of(Write.of(changes))));
      window.append(run.getLast());
    }
    return run;
  }

  private static List<Batch> read(byte[] wire, Codebook book) {
    return Decoder.whole(wire, in -> book.read(in, Selection.WHOLE, 0));
  }

  private static byte[] write(Codebook book, List<Batch> run) {
    var out = new Encoder();
    book.write(run, out);
    return out.toBytes();
  }

  private static Codebook sent(Codebook book) {
    var out = new Encoder();
    book.encode(out);
    return Decoder.whole(out.toBytes(), Codebook::decode);
  }
}
