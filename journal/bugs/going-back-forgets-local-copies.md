# Going back to 0.2.0 forgets what local copies had started from

**Open.** Found by the tester of the operator's tools. It is a price of [keeping those records through a join](new-keys-forget-checkouts.md).

**Symptom.** A device joins again, gets a directory, and is taken back to 0.2.0. A `put` of the untouched copy replaces another device's edit, with no conflict copy, and brings back a deleted file.
If 0.2.0 got the copy and this release puts it, the edit becomes a conflict copy. Nor can 0.2.0 read a waiting undo, which goes on once the device is upgraded again.
A home that has never joined again, or did so only under 0.2.0, is not affected. By reading, `init --new-circle` does the same as a join.

**Cause.** After a join, `checkouts` and `undos-1` stay under the keys that the home had before. 0.2.0 derives both from the present KEM seed. Each release takes the other's records for absent.

**Tried.** Deriving the keys as 0.2.0 does. The script then passes in both directions, which confirms the cause, but `TestPutOfAnUntouchedCopyDropsNoEditAfterJoiningAgain` fails.
That loses the records at every join, with no change of release, and is the worse bug.

**Rejected, without a trial.**

- Moving the records to the new key at the join. They are digests of paths and contents, which the home does not have.
- Writing under 0.2.0's key, and reading under any. That would mend the copies that are got after the join. But a record's state is keyed too, so one tree could hold states under several keys,
  and `put` compares them across files, for databases and packed refs. The home would also need a key for each join. It is the way to a fix, but too large to release untested.
- Doing that for `undos-1` alone, which can be tagged again. 0.2.0 warns of the unreadable note and says what to run, whereas a second join before the file was tagged again would newly lose the undo.

**Script.** `going-back-forgets-local-copies`. `AGAIN=1` plays the other direction.
