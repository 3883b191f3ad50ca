# A version was offered without the one that links it to the past

**Symptom.** Simulator seed 60014117, one of 60,000. A refilled device listed a file's newest version and, as a conflict copy, one three saves older. The two
between had reached its witness as envelopes, but their content had not.

**Cause.** Only a version's header says what it replaced, so the headers between are needed even as history. A device vouched for one only after fetching its
content or giving up, and offers only what it vouches for.

**What let it in.** It takes an unfinished fetch in the middle of a chain, and a refill in that moment.

**Fix and test.** When a peer connects, a replaced link is committed at once, while its fetch goes on. The device is no witness until then, nor while it holds back a version
that may replace one. `TestWitnessWaitsForALinkThatItIsStillFetching`.

We first had the witness wait for the fetch itself. That left a refill hanging on a large file of history, which an older test caught, and did nothing
against a stale second witness. A second reader then found that the link's content, by arriving, put it back in the commit queue unannounced; the device
now stops being a witness for that commit too, which has no test.

**Left.** The link is announced one commit after the offers. If a stale member ends the refill in between, the old version shows as a conflict copy until the link arrives.
