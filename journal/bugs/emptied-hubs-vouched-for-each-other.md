# Two emptied hubs passed for the whole fleet

**Symptom.** Found by reading, and confirmed by a test. Two hubs lost their disks while the third was down. They met each other, and then listed only the
devices that had reconnected, with no error. An audit would have been signed on the same word.

**Cause.** [A lone hub doubts itself](lone-hub-listed-an-empty-fleet.md) until it has met another, and any other would do.

**What let it in.** Tests emptied one hub or all of them, and never two of three with the last away.

**Fix.** A hub is whole once it has pulled from a whole hub, or from every listed one. The state lasts one run, and nothing is stored.

Our first fix (8e65f6c) marked a home that had started empty, and let any two unmarked hubs vouch for each other. We wanted listings to survive a total outage
with one hub left dead. A second reader broke it with a single lost disk: a hub that had been away filled an emptied one, which vouched back, and an evicted device was
listed as a member. Being away is the same as having an old disk, and no mark shows it. The strict rule is shorter, and costs only that listings and audits wait
for the last hub, or its removal, after all the others were down at once. `TestALoneHubDoesNotPassForTheWholeFleet` used to require that listing, and now forbids it.

**Beside it.** `hubs replace` of the only running hub by one at another address copied nothing, as the new one refuses the unlisted old one. A list that drops a running hub must now keep a whole one.

**Left.** A hub that is cut off while running stays whole, and lists the fleet as of the cut. It cannot tell that from the others being down, and hubs [choose to answer](../hubs-without-consensus.md) then.

**Tests.** `internal/hub/whole_test.go`.
