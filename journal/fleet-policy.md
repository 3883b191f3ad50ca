# A least version, and the longest allowance

## The problem

Any user could keep their share on the disk for 90 days, in which an eviction does not seal the laptop. Nothing could retire an old release.
Only the chosen designs were built, and the others were turned down on paper. A hub's check is one read of its register, so nothing was timed.

## Where the rule is written

New fields in the unlock policy were the first plan. But a device treats a later policy as news and signs its ticket again, and an admin of 0.2.1 who set the policy would drop the fields.
So the rule is a notice of its own, which old hubs pass on unread. Devices take only the current root key's word, so a rotation signs it again.

## An allowance that is already too long

A device with an allowance tells the hubs how much is left at each unlock, and unlocks by itself if they refuse.

| Option | Outcome |
|---|---|
| Refuse it like a new one | The device unlocks anyway, and the hub has no record of that. |
| Tell a device of 0.2.1 that it is removed, which erases the allowance | It would tell its owner so, who has done nothing wrong. |
| Grant it without moving its end, and have the running device cut it | Chosen. A device of 0.2.1 keeps what it had. |

## What an old version may not do

| Option | Outcome |
|---|---|
| Refuse its session | It would no longer hear of evictions. |
| Refuse it the relay and the depot | Its saves would keep one copy, and the upgrade itself begins with a sync. Devices on one network would not notice. |
| Refuse it a share, and entry to a circle | Chosen. Someone is then at the keyboard to read why, and nothing is lost. Without the hub policy a member is only told and listed. |

A build from a clone called itself `v0.0.0-…`, which is below every release. It now gives the source's release, with the commit as build metadata.
Releases 0.2.0 and 0.2.1 look alike when they unlock, so the least version starts at 0.3.0. It cannot pass the admin's own, since `3.0` for `0.3` would lock the fleet.

## What a test from the manual found

| Fault | Now |
|---|---|
| A hub that was down while the limit rose from 0 came back alone. On its word a laptop erased a valid allowance, with too few hubs left to unlock it. | The device first asks all its keepers. Two must answer, so one of them granted the allowance. |
| With hubs of 0.2.1 the command reported a limit of 7 days, and the hubs granted 60. | It refuses to tighten the policy. Loosening always works, since that may end a lock-out. |
| Admins saw a cut allowance's old end until the device locked. | The device tells its keepers. |
| An outdated device could not end its allowance, and its unlocks by it were recorded as refusals. | One rule covers both bounds: a hub grants whatever stays within an allowance that it knows. |

For the first, keeping the newest notice on the device's disk was turned down. Advice lags, so a device can be granted a longer allowance before it hears that the limit has risen.

That showed up a test in which today's commands drove a running device of 0.2.1. It had passed only because both builds called themselves `(devel)`, and two real releases [refuse each other](upgrading.md). It now wants that refusal, with nothing changed, and then its old checks after a restart. Nobody else has read the replacement.
