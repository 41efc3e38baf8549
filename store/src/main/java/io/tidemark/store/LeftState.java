package io.tidemark.store;

import java.nio.ByteBuffer;

/** The last state in a shared file, with the note of its {@link Bookmark}. */
public record LeftState(long version, long position, long adoptions, ByteBuffer note) {}
