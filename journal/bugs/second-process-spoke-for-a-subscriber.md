# A second process could veto or deregister for a running subscriber

- **Found by** a review of the promises that had been narrowed.
- **How it showed:** With the shared certificate, a process under another's name halted a rollout. With the same host name and path, as containers have, its clean stop also took the first out of the fleet's count.
- **Cause:** Any process's veto counted for its name, and one in the same place passed for a restart at once.
- **Fix:** A name belongs to the process that an origin heard first. Another's veto is ignored until the first has left or been quiet for 3 s. A departure from the same place waits that long, and takes the place of none that still reports. The second process is still counted and flagged, or a broken copy would be hidden. Only origins changed, so hosts of 0.4.0, and hosts with an empty folder, work as before.
- **Test:** `SharedNameTest`.
- **Cost:** A veto or a clean stop just after a crash counts up to 3 s late. An honest twin's veto protects only itself.
- **Considered and not built:** a key in the folder. A host that lost its disk has a new key, so origins must wait for the first to go quiet anyway, and a copied folder has the same key. It would save only those 3 s.
- **Still open:** A holder can take a new name, or that of a host that is away, or be heard first by an origin that has restarted. See [the two runs](../no-fix-is-possible.md#a-subscriber-with-a-shared-certificate-that-takes-anothers-name). `FrameTest` has the case that is expected to fail.
