# Thousands of `.lockboxignore` files cost with the square of their number

**Found by** a model testing 0.4.0.

**Symptom.** Among 3,000 of them, each change to one cost every device 36 ms of CPU. An import of many took ever longer.

**Cause.** The rulebook looked at them all after each change to one, and again before each withheld copy could leave.

**Fix.** With over 256, it looks at once only at the directories that have changed, which is what opens a gap. The look at them all, which gives the digest and
tells a cache what to keep, waits 250 µs for each. A copy's release looks at the directories of the versions concerned. Where any rules file is a link, the release still looks at them all.

**Figures.** One change cost 5.4, 5.1 and 5.5 ms of CPU among 300, and now 2.7, 2.6 and 2.0. Among 3,000 it cost 28, 36 and 33 ms, and now 2.8, 3.0 and 3.2.

**Cost.** For that long, a meeting takes the round trip that an equal digest saves, and a cache may drop a new rules file and fetch it again.

**Test.** `TestAmongManyRulesFilesOneChangeIsFollowedAlone`.
