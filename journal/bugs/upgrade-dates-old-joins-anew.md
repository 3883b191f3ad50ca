# After the hubs' upgrade, `evict --since` took devices that had joined long before

**Found by** a model testing the fixes after 0.4.0, which does not have it.

**How it showed.** A laptop admitted a desktop under 0.4.0, and was lost. The desktop admitted a replacement, and the hubs were upgraded. `admin evict --since` then evicted all three, and said that the phrase was stolen. So did a rescue, and so it went if new hubs replaced the old.

**Cause.** A hub [dated the joins](../dating-a-join.md) in an earlier release's store by their entry. A compaction puts a whole log in one entry, with the time of its last record. Joins that were pulled from a hub of 0.4.0 got the time of the pull. A device did the same with the time of its log's file. Each is only a bound.

**Fix.** Such a time is marked as a bound, by its sign. The earliest word still wins, and if that is a bound the join counts from its own date.

| For a join that 0.4.0 held | Fails when |
|---|---|
| Give no time | An emptied hub then gets the log from a device, and its late time is the only one. |
| Give the join's date | The last hub to be upgraded clears a backdated join that the first saw come late. |
| Read the hub's record of events | It is a ring, and does not follow a circle to a new keeper. |
| **Give the bound, and mark it** | Chosen. It overrules later witnesses, and no earlier one. |

An entry that adds to a log has its true time, so a hub that has not compacted since still catches a backdated join.

**Cost.** Otherwise a join that a thief backdated before the upgrade counts from its date, as it did in 0.4.0. So does one that only a device had noted, if that loses its `contacts` file.

**Test.** `TestAnUpgradeMakesNoOldJoinLookLate`, `TestOnlyTheFirstWitnessCanCallAJoinLate`, `TestADeviceThatIsNewerThanTheLossSparesAnOldMember`.
