# Stripes in the origins' tests

`TornLogTest` failed once on a busy machine with "a field with no number". The load had made a peer seem far, so Raft's log moved to a striped link.
The tests' network decodes each frame, to drop the messages that a test names, and a stripe's frames are only pieces of messages.

That network now lets no stripe come up. Every message takes the plain links and passes the test's filter, as it did before stripes existed. No test changed.

A second reading found this as strict. The first try only dropped a stripe's frames. With every peer made far, that failed: the peer's pings brought the stripe up, and it swallowed the log. So a stripe is closed.
