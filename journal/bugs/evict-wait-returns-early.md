# `evict --wait` said that every online member had rewrapped, while one had not heard

**Found by** the tester of membership.

**Cause.** An eviction resets each link with unconfirmed wraps. The wait looked at the members with a session, and for a round trip or two the busy one had none.

**Fix.** The device notes who is online as it signs. For 24 s, the time after which a silent member counts as offline, those count even with no session. The
report of who has the record waits for them too. Reusing the 2 s that `sync` allows for a reconnection would have failed on a slow link.

**Cost.** If a member goes off just then, `--wait` takes up to 24 s.

**Test.** `TestEvictWaitsForAMemberWhoseLinkItResets`.
