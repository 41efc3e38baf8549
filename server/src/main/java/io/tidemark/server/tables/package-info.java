/** The table server's process. */
@NullMarked
package io.tidemark.server.tables;

import org.jspecify.annotations.NullMarked;
