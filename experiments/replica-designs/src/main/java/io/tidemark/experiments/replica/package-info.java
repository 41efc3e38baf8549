/** The designs that lost in journal/rollback-switch.md and journal/parallel-apply.md. */
@NullMarked
package io.tidemark.experiments.replica;

import org.jspecify.annotations.NullMarked;
