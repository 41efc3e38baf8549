/**
 * The parts of a run: a driver that writes and publishes, subscribers that read, and monitors that
 * watch the product's own processes. Each starts from a command line, on any machine, and leaves a
 * trace. No role tells another what to do: subscribers learn of the end from a row in the table.
 */
package io.tidemark.rig.roles;
