package io.tidemark.rig.sim;

import java.util.List;
import java.util.Map;

/** The origins' disks at one moment, in their order, and the history as it then stood. */
record DiskCopies(List<Map<String, byte[]>> disks, Era era) {}
