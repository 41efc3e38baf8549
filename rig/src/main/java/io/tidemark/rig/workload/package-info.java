/**
 * Seeded tables and changes. Every row and operation is a pure function of the seed and a number,
 * so any process can recompute any of them, in any order, on any thread. All text is ASCII that
 * needs no escaping in JSON. Only {@link io.tidemark.rig.workload.Changes} knows the product's
 * changes.
 */
package io.tidemark.rig.workload;
