/**
 * One cluster follows another, through nothing but that one's public HTTP interface.
 *
 * <p>All progress is kept at the following origins: the position reached is a source's offset and
 * mark, and the version followed is the id of a publish. So the command may be killed at any step,
 * and two may run at once. One thread copies, and another proves how far the copy is caught up.
 */
package io.tidemark.follow;
