/** The hosts of {@code benchmarks/fleet_cost.py}, which runs this from its source. */
package io.tidemark.fleetcost;
