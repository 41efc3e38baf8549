package io.tidemark.store.file;

import io.tidemark.store.ResumePoint;
import java.nio.ByteBuffer;

/** The last state in a shared file, with the note of its {@link ResumePoint}. */
public record LeftState(long version, long position, long adoptions, ByteBuffer note) {}
