"""With every origin down, the relay whose name hashes first follows no other relay. Restarted on an empty disk, it stays at position 0
and says that it is ready. --control empties the other relay."""
from outage import replace_relay
from rig import CONTROL, run

run(lambda lab: replace_relay(lab, "default", "r2" if CONTROL else "r1"))
