# Rotating the root key

## The problem

Every circle names the root key in its first record, so a stolen key meant a new circle for everyone.
Release 0.2.1 takes an eviction only if that key certified the admin, and refuses a hub list with a new field.
Hubs have no majority to ask, any of them may lose its disk, and a laptop may sleep for a year.

## Where a rotation is written

Only the last was built. The others were turned down on paper.

| Option | Outcome |
|---|---|
| Certificates and lists carry a chain of keys. | 0.2.1 reads neither, so one laptop in a drawer would hold up the answer to a theft. |
| A record in each circle's log announces the rotation. | 120,000 records. A thief cites earlier parents. Voiding such records would undo evictions, and 0.2.1 would disagree on the members. |
| The first key goes on signing, and the newest countersigns. | Chosen. Records and certificates do not change, and no phase waits for devices. |

A hub list carries the whole chain, the digests of the admins' certificates and the countersignature among its revoked keys, as it does sites.
So one list brings a sleeper through any number of rotations, and 0.2.1 stores it for the day that it is upgraded.
The list names certificates and not keys, since the old key could certify a helpdesk's key again with no limit.

## What the old key has signed

An emptied hub must take the old key's honest notices, and no new ones. Dates cannot tell them apart.

| Option | Outcome |
|---|---|
| Sign them all again. | Each kind needs its own rule, the audit would show each act twice, and a notice holds a list of its time. |
| The rotation names their ids. | Chosen. It costs 17 bytes each, and covers kinds that do not exist yet. A notice's 1 MiB holds about 60,000. |

What devices check is signed again all the same, since they have no register.
Admins' notices grow with the users, so they are not named. They stand with their certificates.

## Why devices still take any valid eviction

It is tempting to have a device that has heard refuse records by an admin whom the list does not name. That fails twice.
A member that took one before it heard, or that runs 0.2.1, would never again agree with the rest. And the stolen home has the
first admin's key, whose earlier evictions a sleeper must still take. So the guard is on who may deliver a record: a serving admin,
a member, or the hub at a listed address.

Listing those ways found a fourth. `Handover` is specified to carry no records, but a hub merged any that it was sent, by whoever had another hub's key.
The root's home has all of those keys. Hubs now drop them.

Hubs do not get new keys by themselves. A hub could only prove a new key with the old one, which the thief has too.

## What the first draft had wrong

| It | But | Now |
|---|---|---|
| Refused to rotate while the hubs knew an admin whom the home did not. | A thief could keep appointing, and `revoke` goes by name, which a thief can copy. | The rotation revokes them, by key. |
| Needed two hubs. | With one of two sites down, a theft had no answer. | One hub, and exit 3. |
| Had devices draw a new share at any policy of a rotated list. | Each later change of policy would have restarted the fleet. | The list has the rotation's time, and only an older ticket is renewed. |
| Let a process that began before the rotation go on signing. | It needed a second path for resuming. | It is told to start again. |
| Showed a renewal alone to an emptied hub. | The old key signed it, so the hub dropped it and took the admin for expired. | The rotation goes with it. |
| Rebuilt the register at each rotation. | 0.34 s under the lock with 120,000 notices. | Only if something is to be dropped, which one notice for each certificate shows. |
| Forgot what was upheld when the next rotation's list came. | A restart just then brought a thief's notices back from the disk. | The last rotation's notice holds until the next has come. |
| Checked a report with the newest key alone. | Every earlier audit failed. | An admin's home tries each key, and says if it took a replaced one. |

All were found by reading, before it had run. Sealing the same share again to the new key would be cheaper than a new share, but a thief may have kept the ticket.

## What a test from the manual found

| Fault | Cause |
|---|---|
| A sleeper kept a share that the old key opens, and `admin root` counted none. It took a later hub list, and then a policy. | Later lists dropped the rotation's time. |
| Enrolment files failed once every hub had a new key. | `init` learnt the new list, and did not ask again. |
| After the hubs lost their disks, the ledger lacked the evictions of an admin whom the rotation had revoked. | Only `admin revoke` copied them. |
| `admin root` counted no old share when the hubs had lost the tickets. | It counted tickets, and not members. |
| An audit by an admin of 0.2.1 failed its check as if forged. | The check expected rows that its format lacks. |
| Found by reading: a rotation hid an earlier loss of the hubs' disks from `admin revoke`. | That compared the loss with the policy's time, which a rotation moves. |

## Cost

Three hubs as processes on one busy machine, under the hub policy, with users enrolled and no devices. Five rotations in a row:

| Users | `admin root rotate` | `admin admins`, for scale | Added to a hub's register | Hub list |
|---|---|---|---|---|
| 120 | 0.20 to 0.36 s | 0.16 to 0.30 s | 3,279 bytes, and 435 more each time | 511 bytes, and 128 more each time |
| 120,000 | 0.37 to 0.45 s | 0.21 to 0.33 s | The same | The same |

The command opens the home twice, and any opening reads the register. In `BenchmarkTakingARotation`, with a notice for each user, a hub
applies a verified rotation in about 1 µs at either size. One that must drop something takes 0.3 ms and 0.34 s.
Each device is sent one list, and under the hub policy renews its keys as when that policy is turned on. That was not measured on a large fleet.

A test kills the command after each of its changes to the home. In one run, three kills fell before the write of the keys, ten were finished by the second run, and one fell after the end.

## What it cannot protect

[The threat model](../docs/threat-model.md#after-a-rotation-of-the-root-key) has the list. The largest is that a thief who rotates first wins.
A second key, kept apart and named in advance, would settle that and also replace a lost key. No existing organisation has one, so it could not be the first step.
