# When a table server is ready

Operators and Kubernetes take `/readyz` as leave to stop the next server. It only said that the server had its own parts, so three replacements under new names lost a table.

| Option | Why, or why not |
|---|---|
| Ready once every part has three answering copies | One dead server of three would keep the other two from ever being ready again after a restart |
| Move parts at once when a newcomer appears beside a silent server | A server that only restarts would cost a copy of all its parts. It would shorten the wait, but readiness needs a rule anyway |
| **Ready once it has done all that it can** | It needs its own parts, and waits for each other part that has a silent holder. Chosen |

Three things were wrong in the first sketch.

- An origin believes a server for 3 s after it was last heard, and a new one starts in 2 s. So silent means "not heard since this server called".
- The sketch excused a server from parts that it has no room for. Three small replacements would then each be ready, and could all leave out the same parts. Excusing only a server that started with parts of its own failed too: a second reader saw that the small replacement has some after a restart. So none is excused. A full server that restarts while another is lost stays unready until one is added, and serves meanwhile.
- A server counts as full until its disk has been measured, which would have excused every one for a moment.

Starting all the new servers first and then stopping the old ones is not covered, as no server starts in between. That is what `table-servers remove` is for.
