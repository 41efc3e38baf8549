package io.tidemark.stream.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.Slice;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.version.ChunkId;
import io.tidemark.stream.Fuzz;
import io.tidemark.stream.log.Fragment;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuestionsTest {
  @Test
  void damagedRequestsResponsesAndSealedChunksAreRefusedAsMalformed() {
    RandomGenerator random = Fuzz.random();
    List<Batch> batches = Fuzz.batches(random, 4);
    Fuzz.decoder(
        random,
        Stream.<HistoryRequest.Question>of(
                new HistoryRequest.Log(1, 9, true, 7, true, true),
                new HistoryRequest.Stop(),
                new HistoryRequest.Digests(1))
            .map(question ->
                new HistoryRequest(
                        1, Role.RELAY, new UUID(1, 2), Selection.of(new Slice(1, 3)), question)
                    .toBytes())
            .toList(),
        HistoryRequest::fromBytes);
    Fuzz.decoder(
        random,
        Stream.<HistoryResponse.Answer>of(
                new HistoryResponse.Log(batches),
                new HistoryResponse.Sealed(new ChunkId(1, 2, 3, 4)),
                new HistoryResponse.Fragmented(Fragment.of(batches.getFirst(), 1, 5)),
                new HistoryResponse.Busy(1),
                new HistoryResponse.Unavailable("no"))
            .map(answer -> new HistoryResponse(1, answer).toBytes())
            .toList(),
        bytes -> HistoryResponse.fromBytes(bytes, Selection.WHOLE));

    byte[] chunk = Sealer.pack(new Encoder().list(batches, Batch::encode));
    Fuzz.decoder(random, List.of(chunk), bytes -> Sealer.unpack(bytes, Selection.WHOLE));
  }

  @Test
  void anAnswerThatSkipsWhatWasAskedForDoesNotFit() {
    List<Batch> batches = Fuzz.batches(Fuzz.random(), 3);
    var question = new HistoryRequest.Log(batches.get(1).after(), Long.MAX_VALUE, false, 0, false);

    assertThat(
            new HistoryResponse(1, new HistoryResponse.Log(batches.subList(1, 3))).fits(question))
        .isTrue();
    assertThat(
            new HistoryResponse(1, new HistoryResponse.Log(batches.subList(2, 3))).fits(question))
        .isFalse();
    assertThat(
            new HistoryResponse(1, new HistoryResponse.Sealed(new ChunkId(1, 2, 3, 4)))
                .fits(question))
        .isFalse();
  }

  @Test
  void oneThatAdjoinsAnotherMayStartLaterButNotPastItsRange() {
    List<Batch> batches = Fuzz.batches(Fuzz.random(), 3);
    var question =
        new HistoryRequest.Log(
            batches.get(0).after(), batches.get(1).through(), false, 0, false, true);

    assertThat(
            new HistoryResponse(1, new HistoryResponse.Log(batches.subList(1, 2))).fits(question))
        .isTrue();
    assertThat(
            new HistoryResponse(1, new HistoryResponse.Log(batches.subList(2, 3))).fits(question))
        .isFalse();
  }
}
