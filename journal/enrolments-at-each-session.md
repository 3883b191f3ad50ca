# Judging an enrolment on today's knowledge

## The problem

A hub judged an enrolment once, as its circle arrived, and a sign-on server told the others of one up to ten minutes late. So
[emptied hubs kept a revoked admin's circle](bugs/unrefilled-hubs-take-revoked-admins-circle.md), and [a renamed person got two](bugs/renamed-before-a-sign-on-is-listed.md).

## The issuer

A hub now asks at every session whether the enrolment is unlisted and its admin revoked. What may spare such a circle?

| Option | Result |
|---|---|
| Its founding's date, after a loss of disks, as before | The founder chooses that date. Deleted. |
| Nothing | A rotation revokes the root home's admin, and 0.1.0 listed nobody. So sound hubs would drop every circle of that release, and under the hub policy its laptops would not unlock. |
| The root key lists the served circles as it revokes | It must read every log in the fleet, and does nothing for past revocations. |
| **The hubs' own logs:** the circle is in them, and they go back to before the revocation | Chosen. A date can still condemn. |

That is sound only if no hub that knows of the revocation takes such a circle. One that could not reach the keepers used to, and now asks the device to try again.

The prototype kept the rule that a later, unexpired enrolment of the user lets the circle in. Asked at every session, that would have shut it out again when the unused file expired. So a circle that is in stays in.

**Cost.** Such a circle must be enrolled again if all its keepers lose their disks after the revocation, or while it is off until then. Its devices then connect as they are.

**Left.** A hub that has yet to hear of the revocation takes a backdated circle, and the others keep it. So does any hub for a user with a later enrolment that it has seen no circle of.

## Sign-ons

Each is listed before it is answered, and the ration and its background task are gone. Listing alone left a race between two servers, since a round with a hub reads before it writes.
So the last look takes two rounds, and covers the account's other names.

Measured with three hubs and the server in one process, 20 ms apart on a simulated clock, on a busy machine, one run each. CPU is that of all four and of the applicants.

| Notices before | Sign-ons | At once | New notices, before → after | Wait for each, ms | CPU for each, ms |
|---|---|---|---|---|---|
| 2 | 1,000 | 1 | 31 → 1,000 | 78 → 98 | 15 → 33 |
| 2 | 1,000 | 50 | 30 → 293 | 96 → 153 | 9 → 12 |
| 20,000 | 200 | 1 | 19 → 200 | 79 → 98 | 254 → 429 |

The last row is what matters: a sign-on's CPU grows with the number of notices, and a slow rollout now makes one for each person. We took that for the sorting and sending of ids.
A profile with 5,000 showed otherwise: over half of the time is the server's listing of `register/`, once for each hub in each round, and the ids are under a tenth.
Reading the register, which every admin command does, took 0.06 s of CPU with 1,000 such files and 0.87 s with 20,000, spread over the cores.
By arithmetic, 120,000 lone sign-ons end at over 2 s of CPU each, and 5 s for each command. A run of that size was given up in its set-up. The ration kept the register to about 2,000 notices.

The remedy is to gather the files. It is not built, since a file has one time of arrival for all its notices, by which the events are ordered, and so that needs a new form of file.
