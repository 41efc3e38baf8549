/**
 * The production stream in the simulator, at sizes that no machine holds as processes. Links and
 * their delays are modelled. Processors, Raft and tables are not.
 */
package io.tidemark.rig.tree;
