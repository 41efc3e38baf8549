/** A delta of whole rows, which lost to the product's tag edits. See journal/delta-form.md. */
package io.tidemark.experiments.delta;
