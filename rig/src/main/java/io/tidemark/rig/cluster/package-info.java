/**
 * Real clusters on one machine: processes, their folders, and the network between them. Nothing
 * here is ever addressed to another machine: hosts are loopback addresses, or network namespaces
 * behind a bridge that has no route out.
 */
package io.tidemark.rig.cluster;
