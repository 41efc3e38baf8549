# The audit, since the log names its writers

`/v1/log?positions=true` gained `writer`. The audit hashed each whole line against what was sent, so `saved_once` failed every read of the log.

The hash now leaves that field out, like the position and the time. Every other field is still compared, and an unknown one still fails.
A new check, `right_writers`, holds each change's `writer` against its sender, and has two planted faults. In the `upgrade` scenarios a change may have no name, but never a wrong one.

A second reader found it as strict, by reading: only the new field leaves the hash, and the new check covers it.
