/**
 * What clients sent and got back during a run. Each process appends events to a file of its own, on
 * its own monotonic clock; {@link io.tidemark.rig.history.History} merges a folder of them onto the
 * driver's clock. A file that was cut short by a kill is read as far as it goes.
 */
package io.tidemark.rig.history;
