# A dead link between two origins stalled rollouts and hid the fleet

**Found by:** An independent test that checked a record of clients' requests against the promises.

**How it showed:** A follower's open connections to the leader went dead, while new ones passed. `rollback` exited 0 and nothing switched. With the two followers cut from
each other instead, one of them said that a healthy fleet was gone, and `publish --wait` exited 1.

**Cause:** Nothing is answered on a control link, so its sender judged it by the link in the other direction. And reports went one hop, from the origin that took them.

**Fix:** Twice a second each origin tells the others whom it has heard in the last 1.5 s. One that is not heard dials again, and those that hear it pass its reports on to those that do not.

**Tried and dropped,** on paper: `TCP_USER_TIMEOUT`, which would mend the first case alone.

**Test:** `ControlLinksTest`. Both scripts hold.

**Cost:** One more small frame each half second between origins. During a cut, a third origin sends reports on. The frames are part of gossip format 3.
