# A second `cp -a` with fewer rules sent a name that it linked again

**Found by** the tester of the last fix for a copy's rules. a63074bc sent nothing, but its `cp` failed and a synced name was lost. With 0.2.0 the first copy already sends a log.

**Symptom.** `a`, `b` and the ignored `y.log` and `z.log` are one file. The rule is dropped at the source, and `cp -a` runs again. `z.log` is synced, and so is what is then appended to it.

**Cause.** `cp` deletes a target that has several names, and links it again. Only the last ignored name is replaced by a rename, which is all that [the earlier fix](second-copy-with-new-rules-sends-ignored.md) covers. `Store.Link` took a held source without asking whether an ignored file has just left the name.

**Fix.** If one has, `Store.Link` adds the path to the file's held mark first, as a rename does. That name stays ignored whatever the rules come to say.

**Test.** `TestHeldLinkAtADeletedIgnoredNameStaysIgnoredWhenItsRuleGoes`.

**Cost.** One more change on the private side for each such link. Once one file's marked paths come to 4 KiB, the link gives `EXDEV` even if the rules have not changed, and the name [stays deleted](long-relinking-copy-loses-ignored-names.md).

**Left.** From the code: the rules alone judge a name that is linked over ten seconds after its deletion, or after a restart.
