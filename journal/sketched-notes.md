# Notes in an old circle

**Problem.** A note has a device's whole report, at about 60 bytes a chain, and chains are never retired. About 900 starts passed the 128 KiB at which a note was cut, mostly to nothing.
10,000 starts make about 30,000 chains, or 1.8 MB. Hubs take labels of 256 KiB, and keep one note for each device.

| Option | Size at 30,000 chains | Verdict |
|---|---|---|
| A larger label | 1.8 MB at every turn | Needs new hubs, and only moves the limit. |
| Compression | Over 840 kB, since ids and tags are random | No. |
| A baseline in an ordinary parcel, and differences in notes | 1.8 MB to read at each start | The baseline can be lost, and needs its own rules for release. |
| Digests of buckets, as flows use | Small | A flow can ask for the buckets that differ. By notes that takes a turn, in which both sides change. |
| An invertible Bloom lookup table of the tips, and the sets as runs by chain | 96 KiB, and up to as much for the sets | Chosen. It keeps no state, so a restored disk needs no special case. |

Only the last was built, and the other sizes are estimates. Its test resolves 30,000 chains with 1,800 differing tips, and fails as it should with 5,000.
In one run each with replicas of 30,001 chains in one process, a restored disk was refilled by turns, and a newcomer was a full member at its second turn. A note took 103 kB.
Real processes were run with about 2,800 chains, and not with 10,000 starts.

**Limits.** A reader that differs from the writer in over about 1,900 tips, after it has collected, takes the writer to have nothing. That errs towards fewer copies and more deposits,
which shrink the difference. A member of 0.3.0 refuses a sketch, so a refused note is sent again only once a minute.
