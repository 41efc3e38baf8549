# Tests that the work on table servers changed

| Test | Change | Why it is as strict |
|---|---|---|
| `TestServers` | Each share gets an excerpt of the log, and not all of it | It is stricter, and as on real servers |
| `TlsTest.eachRoleHasOnlyItsPermissionsOverHttp` | Table servers, admins and origins also have the new permission `SERVE` | It still lists every role's permissions exactly |
| `MessagesTest` of `origin.parts` | Has the new fields | No case was removed |
