# Migrating format 1

## The problem

Format 1 is released, and says "replaced" by places on lines. Format 2 says it by naming headers in a closed log, and forgets headers
at checkpoints. Each device must convert alone, at its own time, holding any subset of the versions, and a backup may convert a year
after everyone else has forgotten what it holds.

## Options

None of the first three was built. Each fails on paper.

| Option | Why not |
|---|---|
| One device converts, and the others refill from it | It loses what only the others have, and needs a network. |
| Every device derives the same format 2 headers | A header names its predecessor, and devices hold different subsets. Nobody can sign for another author. |
| Each device saves its files anew, and equal bytes merge | A stale file becomes a conflict, and a deleted one comes back. |
| **Carriers and cuts** | Chosen. |

A *carrier* is an ordinary version, signed by the converting device, that names the version which it repeats. A *cut* says how far a line
is replaced, and is never forgotten. *Twins*, the carriers of one version from several devices, collapse to the one with the lowest dot.
Replacing a carrier publishes its cut, so a twin that comes later is dead on arrival.

## Two departures from the first design

**Format 1's signatures are not carried.** The design wanted only signed headers to replace anything. But a thief holds a member's key,
and can sign a format 1 header today that names any place, as easily as a cut. Signatures would stop only a false *author*. So the test
is whether a thief gains anything over ordinary versions, and in the first implementation it did, in four ways:

| A thief writes | What happened | Now |
|---|---|---|
| Junk or an ancient twin at a file's place, then its cut | The real carrier was dropped as a repeat: **the file was gone from history too**. | Only a carrier with the same bytes, name and fate is a repeat. |
| Junk further along a file's line | The user deleted the junk, and that cut deleted the file, in the user's name. | A cut that would take a carrier left standing is not published. |
| A cut of what an absent laptop has yet to carry | It arrived replaced by nobody, so no undo on another device found it. | A line remembers who cut it how far. |
| A new file under another's name, or a carrier that only moves a file | Undo passed over it in silence. | A carrier must be an edit. Undo lists as unsure those that only the suspect has written since the time given. |

The last remains weaker than signatures: such a file shows the author that the thief chose, and undo names it but does not remove it.
Removing would delete the only copy of what an honest laptop wrote before it was stolen. And undoing a device from before its own
migration also undoes its cuts, so versions that only it knew to be replaced come back beside the current ones.

**A file's id comes from its version, not its line.** A line belongs to one run, so a file that two devices have edited spans several,
and the id would have to come from the root of its ancestry. Two current versions can share a root under different names: one device
renamed the file while another edited it. Format 1 shows two files. One id would make them a conflict under one name, and the folder would
change in the upgrade. With the version's id, devices that hold the same version agree, and where they hold different ones the
older is cut, so only one id is left. The price: an edit made after the upgrade does not follow a rename that another device made in
format 1 and had not shared. [A chore](bugs/upgrade-edit-misses-unshared-rename.md) now makes that rename again.

The first implementation gave replaced versions their own ids too. History then stopped at a rename, and undo could not see that the owner
had already put a thief's edit right. A replaced version now has the id of each file that descends from it.

## What the tests found

The oracle is the release itself. It writes three homes that are apart, from fixed and random steps, and then merges copies of them.
The new program must show the same names, ids, authors and bytes, and at least the same history, alone and merged. In 12 random circles the
folders always agreed. The histories at first did not, in 4.

- **A version with two successors** was in the past of only one.
- **A directory that was renamed and then deleted** kept the name under which a stale device had carried it, with its history.
- **Stubs of carriers blocked new devices.** That a carrier is replaced was said only in its body or in a cut. Once it expired, a new
  device got a bare header that nothing replaced, and waited for it. A chore now strikes such carriers by name. I wrote this for a hang
  that had another cause, and my first test of it passed without the fix, because a purge also makes a checkpoint.
- **That hang** was a home with no log, which converts once it is running. It ran a commit beside the commit job, and lost one's group.
  It also left its chunks open to collection. It is now emptied as an attic is.

Reading found the rest. Cuts came after all the carriers, on another chain, so a peer showed conflicts or missed files meanwhile: each now
follows its successor. A cut version never returned if its successor's content died with its author. A store whose chunks were erased cut
what it could not supply. Taking back a migration on a full disk would have deleted newer saves, had a backup been copied over the
home. And two devices could each drop a different one of two carriers with equal bytes.

**A lone device with a damaged envelope** showed the version before as current, and `verify` passed. Format 2 repairs an envelope from its
index, but format 1 has none. Its mark does survive, with the place and what it replaced, so the device now carries an unreadable stand-in
there. A device with peers must not: its stand-in would spread as a conflict beside their true carrier. The test also showed that a lone device
called any carried file with missing chunks "not here", and `verify` passed over it. Those are now damage.

## Cost

[Performance](figures-of-0.1.md#upgrading) has today's figures. The first run on a million files took 110 s, of which 41 s asked the
index whether it had each carrier already. Only a resumed run asks now. Format 1 held back more disk than its index took, and giving that
up first halves the free space that is needed.

Twins are the lasting weakness. Every device sends every other a header for each file, about 1 kB, and each is then struck. A device
could offer nothing until it has heard what the others carry, but its log must be closed, so it would have to write its carriers again.
It happens once, saves go on meanwhile, and I left it. Cuts stay for good: one small version for each migrated file that is later
edited, and 17 bytes for each that is deleted in bulk.

## Deleted files that came back

`rm -r` of 20,000 files, while two upgraded devices first met, left about a thousand of them. I suspected the chore that strikes twins, and the order of strikes
and cuts on the wire. It was the guard in the second row of the table above. A long deletion is planned first and written in steps. A twin that arrived in between was "a
carrier left standing", so the cut was withheld, and the twin kept the file alive. Any stale plan could do that, an undo's or an import's too.

The guard now asks whether the cut would take a carrier that *says something else*. Deciding at the time of planning would have done as well for one shown twin, but not for
a twin that was admitted before the plan and shown after it. The draft keeps a hash of what it replaces, since the chore may have made a stub of that by then.

## Files that vanished

When upgraded devices first meet, each strikes the twins that are not the lowest. The strike named only what it removed. It is on another chain than the twin that stays, so a third
device could act on it first, and then showed no such file, with no doubt about it. Deleting one side of a conflict has long followed the other side, but bulk changes were left out of that order.

With three devices and 200 files, 5 runs of 10 showed as few as 64 of them for a moment. The outside check saw it only as [an ignored file that was sent](ignored-is-a-fact.md#not-knowing-the-rules), since its rules
were among them. The strike now needs the twin that it keeps, which adds one dot to its header for each file. 40 runs of 40 pass.

## A late twin that stayed

In seed 7041 of the outside check, a file that had been edited just after an upgrade came back as a conflict copy. A member's cuts follow all the carriers of their batch, and so can wait for a large file.
Meanwhile a device that was behind shows both its own carrier and the newer one. Its user edited the newer, the guard left out the cut because the older stood in its way, and a third device's twin later had nothing to stop it.
That this was the run's cause is inferred from its times. `TestLateTwinGoesThoughItsFileWasEditedBesideAnOlderCarrier` gets the same.

| Option | Why not |
|---|---|
| Publish the cut if one that is waiting covers the older carrier. | A thief can write a cut that waits for good. |
| Have the cut need that waiting one. | The same thief then holds up all that follows it. |
| A cut for each carrier, so that none waits for the batch. | Cuts are kept for good. |
| Any device cuts a twin of a carrier that has been replaced. | A thief writes a twin and replaces it, and the real file goes in the user's name. |
| **The device remembers the cut, and publishes it once another has taken what was in the way.** | Chosen. It is remembered only until a restart, after which the twin is a conflict copy as before. |
