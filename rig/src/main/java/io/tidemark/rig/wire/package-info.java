/** Measures the transport and the HTTP server alone, with both ends in one process on loopback. */
package io.tidemark.rig.wire;
