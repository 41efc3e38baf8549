/** The commands that show and steer the fleet. Text from nodes is escaped before it is printed. */
package io.tidemark.cli.fleet;
