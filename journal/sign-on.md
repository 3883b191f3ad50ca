# Sign-on

A pilot for 40,000 people meant delivering 40,000 private files. One file, used on two laptops, silently made two folders.
OpenID Connect was the easy part. The hard parts were one circle for a person on hubs that have no consensus, and a register that was built for batches.

## Who holds the enrolment key

| Option | Verdict |
|---|---|
| The server returns an enrolment file. | The token is then a bearer's, and the file founds any number of circles. |
| The laptop makes the key, and gets a certificate. This was the plan. | It too can found any number until it expires, and hubs know an expiry only from a notice. |
| **The server derives the key, and signs one record last.** | A certificate is good for one circle, so it needs no expiry, and no notice before it is used. It costs a second request. The server keeps nothing between the two. |

## One circle

| Option | Verdict |
|---|---|
| Look, and then certify. | A circle reaches the hubs at the first `up`, which may be days later. |
| A lock and a list in the server's home | Wrong with two servers, or a restored home. |
| Write to two keepers, as for an eviction. | With four hubs cut into halves, two servers can both succeed. |
| **Write to most hubs, and then read most hubs.** | Of two that race, one sees the other. It needs no new message. |

Both racers may lose. Letting the lower id win is unsafe, since the other may have finished without seeing it. One server takes a user's requests in turn, so only two servers can do this.
Votes go by site, since a plain majority fails when the largest site is down.

The hubs now have the circle before the home does, so a laptop that dies leaves a member that never ran. The server could evict it, but that counts against its limit, and
it cannot tell a dead laptop from one that is offline. Joins already had the answer: a `leave` that is signed in advance, and kept in the home.

## The register

A notice for each person would make 120,000 files for every admin command to read, and 1.9 MB of ids for hubs to compare after each sign-on. That is arithmetic, and was not run.
With no notice, emptied hubs could not show who had signed on. So enrolments wait in the home, and are listed 64 at a time, or sooner within a ration. The ration [went later](enrolments-at-each-session.md).

The first version also put every founding record in the ledger, to refill emptied hubs. It was dropped on reading: 120,000 records at 3,000 a minute would go
ahead of other admins' evictions, and a circle with only its first record makes the fleet's count look whole when it is not.

## What the tests found

- **Unlisted sign-ons were known to one server only.** After the hubs were emptied, a second server gave such a person a second circle. A home now lists all that waits whenever it
  connects to a hub, and after a loss each server waits for the others.
- **Under the hub policy, every sign-on failed.** A founder reserves its share before it is a member, and hubs refuse that from a member. It now deposits the share.
- **An offer could predate an ending** that another admin had signed a second earlier, and was then refused. The server now reads the register before it offers.

## Numbers

`BenchmarkRollout` signed on 120,000 people, 32 at a time, at six hub processes in three sites. The machine was busy with other tests, and the rate followed its load: an earlier run gave 204 to 460 a second.
It leaves out HTTPS and the provider, and lifts the hubs' limit of 50 a second.

| People | A second | Median | p99 |
|---|---|---|---|
| The first 12,000, which were the slowest | 308 | 91 ms | 252 ms |
| 96,000 to 108,000 | 431 | 68 ms | 171 ms |
| The last 12,000, with a site killed | 373 | 81 ms | 161 ms |

The register had 1,900 files. With the site still down, each of 6,000 second laptops was told to join.

Only npm's `oidc-provider` has been tried. `--oidc-claim` and `--oidc-port` are there for providers that are said to need them.
