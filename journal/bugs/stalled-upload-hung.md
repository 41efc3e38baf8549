# One stalled connection hung an upload

- **Found by** an independent test of what the product assumes of other systems.
- **How it showed:** `backup` waited for over four minutes, and said nothing.
- **Cause:** A write to a socket has no time limit.
- **Fix:** Each attempt has a limit, which doubles so that slow links pass. It interrupts a virtual thread, which closes its socket. Another HTTP client was considered, and is not needed for this.
- **Test:** Run only on a real store behind a stalling proxy, as it takes a minute.
