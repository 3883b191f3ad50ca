# A leaver far from the hubs went on unlocking

**Symptom.** Found by a model testing the operator's tools of 0.3.0. With an offline allowance and a round trip of 300 ms, a suspended user's laptop unlocked again and again, and got new files.

**Cause.** The hubs had 0.7 s before the allowance was used, and a refusal takes three round trips.

**Fix.** That limit is gone. They get one round, as in any unlock, so a link that could bring the share also brings a refusal.

Watching for the first connection, and only then waiting longer, would have kept the quick fallback. It was written and dropped: it hid the network's proxy, and a satellite's first round trip is itself near the limit.

**Test.** `TestAnAllowanceGivesWayToFarHubsThatRefuse`.

**Cost.** On a network that drops packets in silence, an unlock by allowance takes 6 s, and not 0.7 s. With no network it is immediate.
