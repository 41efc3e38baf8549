# Two checks of the rig that were wrong

| Old | New | Why it is as strict |
|---|---|---|
| `rig faults --tables` began to read a re-created table once a sidecar's status had its log's id. A host calls the name dropped until the new table is ready, 44 ms later in the run that failed | It also waits for the status to stop saying `dropped` | Refusals before readiness never counted. Any later one still fails the run, and so does a sidecar that never shows the table |
| The simulator compared a watcher's rows with a view of the 96 usual keys. With `--erasure` there are others, so a right watcher failed | The view is also read at every key that the watcher has | A row that the view lacks still fails, and so does a missing usual key |

For half an hour, every `rig faults` with namespaces shared the cores by process, and ran `publish` with a short command's JVM flags. A second reader judged that an easing of a fault test's timing.
Both are undone. Sharing by process is now `--fair-shares`, which only the new soak implies. In `rig fleet`, that flag now covers origins and relays too.
