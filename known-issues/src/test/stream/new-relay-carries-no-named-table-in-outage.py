"""With every origin down, a relay that starts on an empty disk with --relay takes `default` alone, and says that it is ready.
--control does the same with the table `default`."""
from outage import replace_relay
from rig import CONTROL, run

run(lambda lab: replace_relay(lab, "default" if CONTROL else "users", "r2"))
