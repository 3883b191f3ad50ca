# Names and people

[Sign-on](sign-on.md) and [the directory](directory.md) both took a name for a person. Using them together showed what that costs.

## A name that changes hands

Creating a user under a deleted one's name unlocked the leaver's laptops. The mirror was found by reading: Ann is renamed, deleted by mistake and
created again, gets only her new name back, and is offboarded under the old one 14 days later.

| Option | Verdict |
|---|---|
| Offboard the leaver when the name is reused | It skips the grace, on the word of a directory that may be wrong. |
| Compare display names or addresses | Namesakes share them. |
| Never reinstate on a creation | The commonest mistake, a group that is unassigned and assigned again, would need an admin. |
| **Go by `externalId`, and refuse without one** | The directory shows the 409, which says what to run. It is only as good as the mapping. |

Whether a name has devices is now asked of the hubs. The register alone was wrong for up to ten minutes after a sign-on in a rush, and then gave the name away.
That wait itself stays, since it bounds the register at 144 part-filled notices a day.

## A person who changes names

| Option | Verdict |
|---|---|
| Name users by the token's `sub` | Admins and SCIM know people by address. |
| A table in the server's home | A second server, or a restored one, lacks it. |
| **A digest of `sub` beside each enrolment** | 17 bytes a person, or 2 MB at 120,000. It is scanned and not indexed, so other commands only decode it. |
| **The directory's renames, as notices** | They cover those who enrolled with a file, and so have no `sub`. |

## A restored home

It believed its own `active`. Changing a leaver's display name reinstated them, and a real deactivation was taken for a repeated mistake and answered 200. A change that was pending in the backup was replayed over later ones.
A reinstatement now says whether the directory made it, so the register can tell the home what the directory last said.

## A flood

After 100 changes, success meant only "on the server's disk". A lost home would then lose a leaver's suspension, or a reinstatement.

| Option | Verdict |
|---|---|
| Answer 202 | A client cannot be relied on to tell it from 200. |
| Answer 503, and confirm at the retry | Every change in a layoff fails once. |
| **Wait, and share four deliveries a second** | The answer is true. One at a time, 5,000 leavers take 21 minutes. |

The price is a notice for each change of a directory that sends one at a time: 14,400 an hour, and 1.9 MB of ids in each comparison if all 120,000 are
deactivated for eight hours unnoticed. Those figures are arithmetic. Comparing registers by ranges would remove the cost.

## Smaller things

- Hubs counted an admin's refill from their first call, so sign-on slept five seconds for the rest. An admin now says when they have finished. `restore-shares` gains the same.
- Suspensions counted hubs, where sign-on counted sites. With three hubs of five in one site, losing it meant 503s and no offboarding.
- A device of 0.2.1 erases its allowance after a refusal in one place, on *removed*. A second reading of that release found no other way, so the false message is a limit.

## The record

`TestAPilotAmongFaults` runs four hubs in three sites, the server and the provider, and with `-v` prints each request and answer. As each of seven faults strikes, one person leaves, one returns,
and a third signs on twice. It checks that a success is followed by no unlock, that the one who returns has their file, that one circle is founded, and that `admin suspended` agrees.
