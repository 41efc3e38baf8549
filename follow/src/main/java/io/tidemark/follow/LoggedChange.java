package io.tidemark.follow;

import io.tidemark.core.Change;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.source.Cursors;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.Lines;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/**
 * One line of {@code GET /v1/log} with positions.
 *
 * @param writer empty if it has none, as is the source
 * @param endsWrite whether it is the last of its write
 * @param repeated whether it starts a write whose first offset is not past every earlier change's
 * @param rewound whether that is because its source had gone back, rather than a replay
 * @param sourceOffset where its batch leaves its source, if that is not at this, its last change
 *     there. Release 0.4.0 does not say
 * @param chain the log's, if it ends a write
 * @param bookmarks those that its batch moves, if it ends one
 * @param writers the same for named writers; otherwise empty
 */
record LoggedChange(
    Change change,
    long position,
    String writer,
    String source,
    long offset,
    boolean endsWrite,
    boolean repeated,
    boolean rewound,
    @Nullable Long sourceOffset,
    @Nullable String chain,
    @Nullable List<Cursors.Bookmark> bookmarks,
    List<Cursors.Writer> writers) {
  static void forEach(InputStream lines, Consumer<LoggedChange> visitor) throws IOException {
    Lines.forEach(
        lines,
        (_, bytes, offset, length) ->
            visitor.accept(JsonStreams.whole(bytes, offset, length, LoggedChange::read)));
  }

  boolean isSweep() {
    return change.op() == Change.Op.SWEEP;
  }

  private static LoggedChange read(JsonParser in) {
    var place = new HashMap<String, String>();
    Change change = ChangeJson.readLogged(in, field -> place.put(field, in.getString()));
    String sourceOffset = place.get("source_offset");
    String moved = place.get("bookmarks");
    return new LoggedChange(
        change.at(Long.parseLong(place.getOrDefault("time", "0"))),
        Long.parseLong(place.getOrDefault("position", "")),
        place.getOrDefault("writer", ""),
        place.getOrDefault("source", ""),
        Long.parseLong(place.getOrDefault("offset", "0")),
        place.containsKey("ends_write"),
        place.containsKey("repeated"),
        place.containsKey("rewound"),
        sourceOffset == null ? null : Long.valueOf(sourceOffset),
        place.get("chain"),
        moved == null
            ? null
            : Decoder.whole(
                Base64.getDecoder().decode(moved), all -> all.list(Cursors.Bookmark::decode)),
        FieldReader.of(Base64.getDecoder().decode(place.getOrDefault("writers", "")))
            .messages(1, Cursors.Writer::read));
  }
}
