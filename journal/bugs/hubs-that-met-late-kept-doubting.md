# Hubs that had started apart never listed the fleet again

**Symptom.** Every hub restarted while they were cut off from each other. After the heal they had merged their logs, but
`admin devices`, `status` and `audit` were still refused with "has met no other", until one was restarted again.

**Cause.** A hub noted that it had pulled all of another's logs only while it was not yet ready, since readiness was once all
that the note served. One that gave up waiting and served alone never made it.

**What let it in.** The test of a lone hub ended by starting a second. That one did make the note, and answered for both.

**Fix and test.** Each link makes the note after its second round, ready or not.
`TestHubsThatStartedApartListTheFleetOnceTheyMeet` failed before that.
