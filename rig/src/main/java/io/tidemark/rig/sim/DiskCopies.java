package io.tidemark.rig.sim;

import java.util.Map;

/** The origins' disks at one moment, and the history as it then stood. */
record DiskCopies(Map<OriginHost, Map<String, byte[]>> disks, Era era) {}
