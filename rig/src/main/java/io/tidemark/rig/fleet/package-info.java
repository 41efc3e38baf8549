/** A whole cluster and its fleet as processes of this machine, and the runs that measure it. */
package io.tidemark.rig.fleet;
