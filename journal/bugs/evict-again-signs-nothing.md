# `evict` said "Evicted" of a laptop that had joined again, and signed nothing

**Found by** the tester of membership.

**Symptom.** A laptop was evicted, joined again while a desktop was off, and was stolen. On that desktop `evict` exited 0, and the laptop stayed a member.

**Cause.** Evicting twice was meant to be harmless, so a target that the log called evicted was skipped with the usual message.

**Fix.** The device first gathers what records it can, and evicts the target if they show it back. Otherwise it says that nothing was signed. That is a
success only if a hub or every other member has the same log. The name is looked up again after gathering, since a laptop that returns with a new key
often has its old name.

Signing a second eviction would have worked offline, but only for a laptop that kept its key. It would still have said "Evicted" of one with a new key.

**Cost.** Repeating an eviction in a circle with no hub and a member offline now exits 1, and names that member. A first eviction still needs no network.

**Test.** `TestEvictingAgainSaysThatItSignedNothing`, with the key kept and with a new one.
