# The check of the release failed once

- **Found by** CI, on the last work for 0.5.0, which was therefore not released.
- **Cause:** Unknown. That step's output was not kept. The guess was a link that is alive in the repository and dead in the archive, but the recovered tree has none, and the step has passed on it since.
- **Change:** Lint now checks the links of the archive's pages too, with `bin/release --check-links`, so that cause at least would show at once.
