package io.tidemark.origin.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.net.SystemClock;
import io.tidemark.origin.ledger.Moment;
import io.tidemark.origin.ledger.Proposal;
import java.util.HashMap;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MemberClocksTest {
  @Test
  void tokensStayValidHoweverManyOriginsHaveComeAndGone() {
    var clocks = new MemberClocks(SystemClock.INSTANCE, -1);
    for (long id = 0; id < 40; id++) {
      clocks.heard(
          new Proposal.Beat(
              new Node("o" + id, Role.ORIGIN, "z", "host:1", ""), id, 0, false, List.of()));
    }
    assertThat(Moment.fromToken(clocks.now().token()).readings()).containsKeys(-1L, 33L, 39L);
  }

  @Test
  void aCommittedProofWithTooManyClocksIsStillRead() {
    var readings = new HashMap<Long, Long>();
    LongStream.range(0, 40).forEach(id -> readings.put(id, id));
    var proof = new Proposal.Proof("feed", List.of(), new Moment(readings));
    assertThat(Proposal.read(FieldReader.of(proof.toBytes()))).isEqualTo(proof);
  }
}
