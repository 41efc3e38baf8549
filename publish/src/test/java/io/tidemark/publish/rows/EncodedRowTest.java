package io.tidemark.publish.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.HeldRow;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowPacker;
import org.junit.jupiter.api.Test;

class EncodedRowTest {
  @Test
  void aNameThatRottedInTheLiveTableReachesNoChunk() {
    byte[] name = "a.name.long.enough.to.be.worth.an.id".getBytes(UTF_8);
    var names = new NameTable(1, 100);
    names.add(1, name, 0, name.length);
    byte[] text = new Encoder().string("key").bytes(name).string("1").toBytes();
    var packed = new Encoder();
    new RowPacker().pack(text, 0, text.length, (_, _, _) -> 1, null, packed);
    HeldRow held = HeldRow.of(packed.reserve(RowLayout.SLACK_BYTES), 0, packed.length(), names);
    assertThat(new EncodedRow(held, EncodedRow.Names.LIVE).array()).startsWith(text);

    names.text()[names.start(1)] ^= 1;

    assertThatThrownBy(new EncodedRow(held, EncodedRow.Names.LIVE)::array)
        .hasMessageContaining("damaged");
    assertThatThrownBy(new EncodedRow(held, EncodedRow.Names.LIVE)::heldSoundly)
        .hasMessageContaining("damaged");
    byte[] edited = new Encoder().string("key").bytes(name).string("2").toBytes();
    var next = new Encoder();
    new RowPacker().pack(edited, 0, edited.length, (_, _, _) -> 1, null, next);
    var row =
        new EncodedRow(
            HeldRow.of(next.reserve(RowLayout.SLACK_BYTES), 0, next.length(), names),
            EncodedRow.Names.LIVE);
    assertThatThrownBy(() ->
            new RowDelta().add(new Encoder(), new EncodedRow(held, EncodedRow.Names.LIVE), row))
        .hasMessageContaining("rotted");
  }
}
