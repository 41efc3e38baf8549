/**
 * What an origin tells operators: the fleet's status and verdict, versions and rollouts, metrics
 * and the dashboard. The public records are the JSON shapes, which the commands read back.
 */
package io.tidemark.server.origin.status;
