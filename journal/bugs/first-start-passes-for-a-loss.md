# The hubs' first start passes for a loss

**Found by** the tester of the operator's tools. After `admin init`, `enrol` and only then a start of the hubs, the first `offboard` or `enrolments end` of each of those users exits 3. The devices are evicted. 0.2.0 exits 0, as it does after a real loss.

**Cause.** A hub's records [begin at its first start](offboard-misses-sleeping-circle.md), which is after the enrolment.

**Open.** Take a second history: the hubs start earlier, Ann founds a circle and turns it off, and the hubs lose their disks, all before any admin command reaches them. The hubs and the admin's home then hold the same as in the first history.
Exit 0 would call her offboarded with a circle unevicted, so no rule is right in both. The message now names both causes, and the admin's guide says to start the hubs first.

**Rejected**, on that argument and without being built.

- Forgiving the first disks that the admin meets. A small organisation may run no command for months, and then loses its only hub unnoticed.
- Forgiving disks that date from soon after `hub-config`. That shortens the second history without excluding it, and leaves the alarm for a later start.
- Asking other hubs, as for [added ones](added-hubs-pass-for-a-loss.md). At the first start none is older.

**Script.** `first-start-passes-for-a-loss.py`.

**Since closed,** by [asking for proof](../hubs-ask-for-proof.md), which says what is left.
