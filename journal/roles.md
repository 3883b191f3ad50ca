# Roles, and a second admin

## The problem

In a trial rollout, a newly added helpdesk admin offboarded everyone in one command. Every admin's key could do anything, for ever.
Three facts shaped the fix. Devices of 0.2.1 take an eviction only under a certificate whose role byte is 1, with no extra field. Hubs have no majority to ask. And every hub may lose its disk.

Only the chosen designs were built. The others were turned down on paper.

## Where the role is written

| Option | Outcome |
|---|---|
| A new role byte | Chosen for auditors, since every release then refuses their records. Old devices would ignore a helpdesk's eviction. |
| A notice by the root key | An emptied hub lacks it, and must take a certificate with no notice for one of today's admins. It fails open. |
| Hubs sign for the helpdesk with an admin's key | A hub could then forge evictions. |
| A key split between helpdesk and hubs | It would also close the path through a member, which is left open. It needs threshold signing, and new shares at each change of hubs. |
| A tag in the signed name | Chosen. Old devices show it as part of the name, and a hub needs nothing else. |

New devices could refuse a phrase that a helpdesk has co-signed. They do not: old members would take it, and the circle would disagree on who is in it.

## Who counts

A count at each hub gives 64 × 5 an hour. A count of what gossip has brought loses to a key that calls every hub at once. A majority stops evictions when one of two sites is down.
So a key is placed on the hubs as a circle is, and the first three in reach count for it. That is at most three calls for each count, at any size.
In the test with seven hubs, five evictions at five hubs pass, and all seven refuse the sixth. The price is that each side of a partition allows five.

The admin reserves before it signs. The ledger delivers whatever it holds, so a refused eviction would otherwise go out an hour later, unasked.

## Refills

An emptied hub cannot tell a year of honest evictions from a thousand that are backdated.

- Trusting dates from before the hub's loss leaves a hole for good after any loss.
- A permit that a hub signs beforehand was the first plan. Permits can be hoarded: a month gives 3,600.
- A receipt, signed after the hub has taken the record, cannot be. That was chosen.

## Approval

The approver signs the evictions, so the requester need not come back, and nothing valid exists while a request waits.
The first version passed a request's rows through the CSV reader, which trims names. A request about " ann" would have offboarded "ann". The plan is now built from the rows.
A hub looks an approval up by removal, in 0.5 µs among 120,000 approved requests (`BenchmarkSecondedAmong120000Requests`, on a busy machine).

`admin add` with no `--role` still makes an admin with no limit, and says so. Scripts that follow the released manual evict long lists with such keys.
A limit on the first admin would protect nothing, since the root key in the same home can appoint an approver.
