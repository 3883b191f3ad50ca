# Checking the promises from outside

The lab and the simulator were written with the product, and hook into it. They could share its blind spots. So a third
check was written from the promises and the manual alone, before reading the product's code. It runs the shipped program,
and its judge (`test/judge`) imports only the record's types. [The manual](../docs/testing.md#the-outside-check) says how
to run it.

The judge has since been [merged with the lab's](one-judge.md), and its tests and the names of its checks have changed.

## How a record can be judged

No content is ever written twice, so a hash names a version. An edit reads a file and appends a line, and records both
hashes. That gives the judge a graph of what replaced what, from the clients' side only.

"Never lost while either copy survives" needs to know who held each copy, which an outsider cannot see. So a round
destroys at most one device's copies, and then every member syncs and is audited. Anything confirmed must then survive,
with no exceptions to reason about. The audit runs `sync` once on each member and does not wait for the folders to match,
so `sync` is under test too.

`lose-many` is the one event that can destroy both copies. There a change is excused only if its own writer lost its disk later
in that round. Even then it must survive if a member that kept its disk had shown it. Excusing every change of the round would
have been simpler, and would have judged almost nothing.

## The promises

| Promise | Judged by |
|---|---|
| Synced means on two members | No change is called synced while every other member is dead, paused or cut off. After a sync every file has two copies or more, all on members. |
| Synced is never lost | At every later audit the content is there, or a descendant is, or someone who had it deleted it. |
| Saved is never lost with its disk intact | The same, through kills, and through `leave`. A removed device's saved files must return when it rejoins. |
| What a survivor took stays | Whatever a member has shown of another's changes survives, unless that member loses its disk or is removed. |
| An evicted key gets nothing | Once a device has shown that it knows, its new files are not wrapped for that key. None of them can be read on the evicted device, or exported from its home. |
| A removed device's pushes are refused | Run from an old copy of its home, it gets no write synced, and none reaches a member. |
| A removed device refuses | Once it has answered `removed`, it answers no read or write. |
| A stolen laptop cannot evict | At each audit, every member is asked to evict with no phrase and with each old one, and must refuse. |
| Accepted means on two hubs | Never said with fewer than two in the admin's reach. The eviction must arrive after one loses its disk, with the admin away. |
| Complete means all have rewrapped | Never said while a member has been away since the eviction. Every eviction is complete at each audit, emptied hubs or not. |
| Agreement in 60 s | Timed from the last fault. Logs, epochs, digests and the hubs' list must be equal, and name the members that the commands' answers imply. |
| An eviction is never undone | No later status on the same disk lists the key. |
| A void join is held, and keeps its files | It must report `held`. Its files must be there after a new invite. |
| Rewrapped in 10 minutes | Every envelope on every member has the current epoch and exactly the members. A sample of the old wraps is searched for on disk; the same search must find a current one. |
| Concurrent edits are kept | Every confirmed edit survives. Nothing replaced or deleted comes back. Copies have the same names everywhere. |
| A stale editor replaces nothing unseen | The same, for an editor that reads through the mount and saves up to six faults later, restarts included. |
| History keeps deleted files | A sample of those deleted in each round is read back, on every member that kept its disk. |
| Only ciphertext is stored | A marker in every name and file, and the phrase, are in no home and no log, hubs' and admin's included. |
| Faults never cost a right answer | Each read returns something that was written by then. It is never older than what that device confirmed, showed before, or had at the last audit. Listings are held to the same. An error needs a cause: its daemon was down or removed. `catching-up` needs a start in that round, and `damaged` altered bytes. |
| An empty disk catches up first | It never answers with less than the last audit had. With every member in reach, that goes for all that was synced before it restarted. |
| An old disk catches up first | The same, if any member was in reach. |
| Damage is found and repaired | A device with altered bytes gives the right content or an error, never less than the last audit had. One `verify` must mend it. |
| A relay is as good as a link | All of the above, with no direct path. A member then counts as in reach only while every hub is. |
| A hub catches up first | `admin devices` never lacks a device or an eviction that was audited or accepted, while one hub keeps its disk. |
| Emptied hubs do not vouch for each other | `admin devices` gives no list, not even a right one, from hubs that were emptied together while the remaining one has been down since. |
| It all ends | Any wait of two minutes, or a daemon that fails to start or stop, fails the run. |

The limits that the judge allows for are the stated ones. A thief keeps old files, and gets new ones from a device that
has not heard. An old disk that reaches nobody cannot know that it is old, nor can an empty one that refills from it. What only a removed device held comes back beside
the current files.

Not judged here:

- power cuts (a killed process keeps its page cache), full disks and crash dumps;
- a thief who alters the program, what crosses the wire, and the refusal of a live member's push from an older epoch;
- `restore` and its undoing of a device, the thinning of history, and directory moves;
- that `--wait all` and `evict --wait` waited for every online member, as an outsider cannot tell who was online;
- a backup from when the device was alone in its circle, which [answers at once](../docs/promises.md#faults);
- which copies count once one is damaged, as `rot` comes only when every member holds everything;
- that `export` fails on a home that had not caught up, and that the last running hub cannot be dropped;
- a hub whose disk hangs, and what emptied hubs answer to an audit or about an unknown user;
- `--keep-key`, forgotten phrases, revoked admins, real NATs and changes of address.

The simulator, the lab and the other tests have those.

## The judge can fail

`TestDoctoredRecords` alters an honest record in some sixty ways, and names the promise that each must break. A few
alterations must pass. Six of the mutations of `lockbox-lab mutate` were also built into the real program, and each was run
once against the first version of the check:

| Mutation | Violations | Of |
|---|---|---|
| `one-copy` | 1 | durable |
| `absence-is-deletion` | 1,062 | durable, kept, right |
| `last-writer-wins` | 30 | kept |
| `keep-old-wraps` | 6 | rewrapped |
| `plaintext-on-disk` | 4 | opaque |
| `undo-eviction` | 858 | agreed, and the run was stuck |

One violation for `one-copy` is thin. It is caught only when a device happens to be wholly alone, or loses its disk within
the few milliseconds that a copy takes.

## What it found

No run leaked to an evicted key or left members disagreeing. None lost a confirmed write, unless [seed 5024](#since-da6afb3) did.

| Finding | Found by |
|---|---|
| [A deleted file came back when a second device rejoined](bugs/file-brought-back-twice.md) | Seeds 22, 24 and 26 |
| [Erased content was called damage, and misled an emptied peer](bugs/erased-content-called-damage.md) | Seeds 14, 25 and 27 |
| [A conflict copy came back as an ordinary file](bugs/conflict-copy-came-back-renamed.md) | Seeds 19 and 102 |
| [A lone empty hub listed no devices](bugs/lone-hub-listed-an-empty-fleet.md) | An event written for it, after the manual admitted that such a hub serves what it has |
| [Saving by rename failed with `ESTALE`](bugs/rename-over-a-busy-file.md) | Seed 509 |
| [`sync --wait all` never returned](bugs/survey-forgot-a-copy.md) | Seed 601 |
| [An old disk answered before its hub did](bugs/old-disk-gave-up-on-its-hub.md) | Seed 904 |
| An evicted device counted the members as online | Running every command and flag once |
| [`open` with `O_CREAT` failed with `ESTALE`](bugs/name-taken-while-creating.md) | A stress test in which another device keeps remaking the name |

One audit took 66 s where others took about 10 at most, after the members had agreed and rewrapped. That record does not say
which step stalled, and the machine's load was over 60. The wait for the hubs is now timed and judged, and has not failed since.

## The first builds

Seeds 2001 to 2010 were run on each of these builds. A seed fixes the faults but not their timing.

| Commit | Result |
|---|---|
| 2ff8aa0 | Seed 2004 failed with 17 violations: [an erased device kept a file that nobody had](bugs/erased-save-hid-the-synced-one.md). |
| 8769e8a | Seed 2004 failed with one, as `sync` now refused to pass over that file. |
| 2ea8b08 | Seed 2003, which had passed twice, failed with five: [an emptied device said that files were missing](bugs/witness-filled-too-late.md). |
| a125bbf | All ten passed, with 20,535 changes among them. So did six fresh seeds, 2011 to 2016. |

The judge was not changed between them. Two faults in 46 runs, so late, suggest that catching up has more corners.

## A harder check

So the check was given the faults that it had lacked: restarts during a refill, several disks lost at once, altered bytes, hubs
that fail under an eviction, and relays. It also began to judge listings and needless refusals. The build that had passed
sixteen seeds passed twenty more of the old kind, and then failed 7 of the first 32 runs of the new. New events change what a seed
draws, so an older seed means what it did only at its own commit.

| Fault | Seeds | Fixed by |
|---|---|---|
| [After erased content and a restart, `sync` never ended](bugs/restart-undid-the-refill.md) | 3021, 3036, 3044, 3050, 3051, 3071, 3088 | 77ee1f4 |
| [A half-filled device served old versions](bugs/refill-ended-too-soon.md) | 3021, 3054, 3081 | 77ee1f4 |
| After erased content, a name that nobody had gave `catching-up` whenever a member was away | 3045, 3051, 3054, 3083 | 77ee1f4 |
| [An old home answered before a new member could dial it](bugs/refill-ended-too-soon.md) | 3078, 3120 | c262076 |

The last was first taken for the stated limit, that an old disk which reaches nobody cannot know. The second record showed a
member dialling it after 110 ms, so the rule stayed and the product changed.

| Commit | Runs | Failed |
|---|---|---|
| 5bbd652 to 9caf5e0 | 68 | 12 |
| d7433dd to b8b7cdb | 83 | 1 |
| ccfe364 to 1a56c39 | 59 | 1 |
| 195a5ce | 8 | 0 |

Those on 1a56c39 include the thirteen seeds that had failed, with the same events.

**One failure is not explained.** In seed 3045 on 1a56c39, the audit's `verify` found and repaired one damaged version on a device
that had been rolled back. No answer was wrong, and nothing was lost. That device had had bytes altered two rounds before, and one of
its three or four backups dates from then, so the check may have put the damage back itself. But the record did not name the backup,
and 28 runs that were made to restore such a one all passed (24 of them with a nearly empty store). The rule is unchanged, and records now name the backup.

Three of the new rules were tried against faulty builds. One that forgot an editor's stale buffer at a restart was caught at once. One
that called an eviction complete too soon, and one that accepted it on a single hub, both passed, since no event made sure of an
absent member or a lone hub. With `evict-absent`, and a second hub down in `evict-unheard`, the first was caught in one run of one,
and the second in one of two.

## Since da6afb3

On each commit, seeds 5001 to 5060 were run once, and then 5101, 5102, 5104 and 5105 with `empty-other-hubs` twice in each (from f4c2a72 on,
`--events empty-other-hubs,lose-many,empty-other-hubs,interrupt-refill`). No failure was run again on its commit. Totals are for the sixty + the four. The machine has 32 cores.

| Commit | Runs | Failed | At a time | Peak load | Changes | Reads | Outages | Disks lost | Membership changes |
|---|---|---|---|---|---|---|---|---|---|
| 7c34df9 | 60 + 4 + 6 | 5025 | 6 | 86 | 134,530 | 959,308 | 4,271 | 378 | 443 |
| f4c2a72 | 60 + 4 | None | 8 | 41 | 134,114 + 19,283 | 935,810 + 100,894 | 4,264 + 231 | 383 + 32 | 443 + 15 |
| 2d1cc07 | 60 + 4 | 5016, 5032 | 10 | 55 | 137,166 + 19,146 | 949,852 + 99,199 | 4,270 + 231 | 381 + 32 | 443 + 15 |
| 1926479 | 60 + 4 | 5002, 5024 | 10 | 54 | 136,606 + 19,367 | 940,171 + 100,718 | 4,254 + 231 | 384 + 32 | 443 + 15 |
| ea6ccee | 60 + 4 + 6 | None | 10 | 58 | 134,475 + 18,273 + 12,852 | 943,627 + 100,197 + 86,392 | 4,253 + 231 + 354 | 370 + 32 + 7 | 443 + 15 + 60 |
| 62e5ba2 | 60 + 4 + 6 | None | 10 | 117 | 136,491 + 16,739 + 12,593 | 978,594 + 98,615 + 93,094 | 4,275 + 234 + 355 | 386 + 33 + 8 | 443 + 15 + 60 |

The first row's totals are for its sixty, which had the check of 7c34df9. Its four had the new rule on emptied hubs, which da6afb3 broke 10 times in one round. Its six, 5061 to 5066,
also had a client that reads on. The last two rows' six are seeds 5201 to 5206, with `--events leave,rejoin,leave,rejoin,leave,rejoin`. The load of ea6ccee was sampled only in the second half.
Seed 5024 had two violations, and each other failure one:

| Seed | Whose | What happened | Answered by |
|---|---|---|---|
| 5025 | The check's | An emptied, cut-off device said `catching-up` to the calls on either side, but a `PUT` of 4,010 bytes got a broken pipe. Four later reads, on three devices, found no such file. | 3f625ae |
| 5016 | The product's | With three members and no hubs, [a replaced version came back for good as a conflict copy](bugs/save-overtook-its-links.md) on all three. What the survivor stored is inferred. No edit was lost, and every later read gave the newest. The promises stated no such limit then, and 2d1cc07 did not cause it. | 1926479 |
| 5032 | The check's | It altered d4's store at 19.2 s, backed it up at 19.9 s, before the audit's `verify`, and restored that in the next round. `verify` found three damaged versions then, and none a round later. No answer was wrong. This is the cause suspected for seed 3045, but proves nothing about that run. | 22a703c |
| 5002 | The product's | During `leave`, a save was refused as `removed`, and a read begun 1.9 ms later was answered. From e287a38, saves got that error while the record was being written, but reads only once it was on disk. The device was still a member, and nothing was lost. | ea6ccee |
| 5024 | Both, it seems | An append through the mount met `leave`, was recorded as saved, and was missing at two audits. The daemon logged that the closed file could not be saved. Bash ignores a failed `close`, even under `-e`, and the script's `sync` then opened the previous version, in the same gap as in 5002. That `close` returned the error is inferred from the code, as the record has only the script's status. | ea6ccee |

Since ea6ccee, [reads stop with the saves](bugs/save-slipped-past-leave.md), so that `sync` can no longer open the file. The check was not changed, and its script still ignores a failed `close`.
The gap was a few milliseconds and showed in 2 runs of 64, so 70 passes are weak evidence alone. `TestNoSaveSlipsInAheadOfALeave` reads inside it, and fails without the fix.

**Changes to the check.** Each had a second reading, by a checker that had not written it.

- 3f625ae reads on after a broken pipe. Against a device in seed 5025's state, that request broke 108 times in 16,848, and about as often on da6afb3. Reading on found the refusal behind each of 132, and a
  connection kept open had none in 22,811. A stand-in server then closed without reading the body, 2,000 times for each answer. With nothing, half a header, half a body or an unknown error, both clients
  always failed. With a whole `catching-up`, the old one failed 120 times and the new one never. So only a whole answer takes a broken pipe's place, and it is judged like any other. The record of 5025 still fails.
  A user's client that asks for the connection to be closed can meet the same broken pipe, as HTTP allows, and the check no longer reports it.
- 8f87107 adds a rule and relaxes none.
- 22a703c takes no backup of a device in the round that altered its store. The judge is unchanged, and the record of 5032 still fails. A damaged backup is no longer restored, so nothing here tries one.
  Seeds with `rot` now have other backups to draw from, so a pass of 5032 is not a repeat of that run.

**Faults found by reading** 8e65f6c, f4c2a72 and their fixes, and not by the runs. Each was reproduced in its package's test harness. The first column's show on f4c2a72 and not on 2d1cc07, and the variations on both.

| On f4c2a72 | On 2d1cc07 | A variation | On 1926479 |
|---|---|---|---|
| Hub 1 stops, a device is evicted and a user enrols. Those devices and hubs 2 and 3 stop. Hub 1 starts, and rightly refuses to list the fleet, until hub 2 starts empty. Then the evicted device is a `member`, and the user unknown. | Both answers are refused. | Hub 1 is cut off instead, so it stays whole. With the others down it lists the fleet without that user, and beside an emptied hub it also calls the user unknown. | A stated limit. |
| A second hub cannot reach the first, but becomes ready. The admin may remove the first, and the fleet is listed as empty. | Refused. | The first restarts before the removal, so neither is whole and any running hub will do, against the manual. | Refused, by 71ccea4. |
| A link's header is committed, and its content arrives between the survey and the offers. It is not durable again until the next commit, so a refill ends without it. Until then a stale member's old version shows as a conflict copy. | The refill waits for the commit. No test holds this. | A stale member ends the refill in that time, with the same result. | A limit stated since 2d1cc07. |

The new tests of 71ccea4 and 1926479 fail without those fixes. In 24 variations of seed 5016's steps, by size and by when the holders are lost, 18 left a conflict copy before 1926479 and none after. Three things remain:

- A hub that is whole but cut off still lets the other be dropped. A user who enrolled only on that other is then missing from the fleet, while that user's devices are off. It was so before 71ccea4.
- Since 71ccea4, a running hub that never filled cannot be removed while no hub is whole. Stopping it first works, but the error does not say so.
- A peer commits a save before the links pushed ahead of it, which wait for their content. They survived a clean restart in between. A power cut there was not tried.

**A fault found by reading 62e5ba2.** A device that lacks a version which no member has now says `catching-up` until nothing at all is on its way, so a busy peer can keep it there.
In the replica's test harness, a device lost the content of an unsynced save, and its peer saved a 2 MiB file every 1, 2 or 4 steps. It still refused to list after 150 steps, and recovered once the saves stopped.
With the previous `catchup.go` it was current at steps 108, 47 and 19. Small files, or a save every 8 steps, did not hold it up. No answer was wrong.

**Tests changed by 2d1cc07.**

| Changed test | Right answers | No longer demanded |
|---|---|---|
| `TestALoneHubDoesNotPassForTheWholeFleet` | Stricter, by one more refusal. | A listing from a restarted hub and one other, also restarted, while the third is down. |
| `TestEmptiedHubsDoNotVouchForEachOther` | The same refusals and count. It no longer reads the refill back from disk, but four other tests fail if pulled logs are not written. | A listing after the two refilled hubs restart together, with the third down. |
| `TestAnEmptiedHubIsFilledByOneThatKeptItsDisk`, replaced by `TestAnEmptiedHubDoesNotVouchForOneThatWasAway` and `TestHubsRestartInTurnWhileOneIsDown` | Stricter. The old test required a listing from hubs that could not know that it was right. | A listing after all hubs stop and two return, one with its disk. It is now due only once the third is removed, or if hubs restart in turn. |
| `TestTheLastRunningHubStaysUntilAnotherHasItsLogs` | Stricter, by one more refusal. | The removal 5 s after the new hub starts. It is now tried 10 s after a partition heals. |

## Where the check itself was wrong

- It expected hubs to list a held device. Nobody listens to one, so its join may never spread.
- It took every 503 for a refusal. The code `stopped` leaves the outcome unknown, which the manual now says.
- The search for wraps on disk would have matched any disk if `inspect` had left a wrap out.
- A stuck run saved empty `status` and `ls` files, as the machines' networks were gone by then.
- A large upload to a device that refused it early ended in a broken pipe. The client now sends `Expect: 100-continue`.
- So could a small one, as in seed 5025. The client asks for the connection to be closed, so the device need not read the body, and
  Go reports the failed write ahead of the answer. The client now reads on. With no answer, the call still fails.
- It restored a backup of a store that it had just damaged, as in seed 5032.

## Tests that it tightened

| Test | Change |
|---|---|
| `randomStep` in the folder's twin test | Its allowance for files that merge passed any rename that left one entry fewer. It now drops only the renamed file's twin, and 20,000 seeds pass. |
| `TestWakingOnANewAddressHearsOfAnEvictionFirst` | The lost device was dead, so it could get nothing. It now runs, has not heard, and must hold no file. 96 of 96 runs passed. |

## Format 2

The core was rewritten, and this was its first long run on real processes under faults. The checker had written none of it.

**What the check lacked.** Small caches were tried only with no load. Nothing tried ignored files, an upgrade under load, a full
disk, a power cut or a lossy link. `--caches`, `--from`, `--disks` and `--loss` add those, and the judge has two rules for ignored files.
Locking and the moving of directories came [later](#a-liar-locks-and-directories).

| Code | Runs | Failed | Changes | Reads | Outages | Disks lost | Membership changes |
|---|---|---|---|---|---|---|---|
| 37d2ca4, with the check as it was | 16 | 8 | 31,327 | 275,929 | 921 | 89 | 107 |
| After fixes 1 to 6 below | 96 | 32 | 201,957 | 1,818,827 | 7,744 | 512 | 713 |
| After 7 and 8 | 69 | 5 | 136,480 | 1,250,000 | 5,567 | 406 | 493 |
| e582df9, with all eleven fixes, on seeds that had failed | 12 | 0 | 27,711 | 255,711 | 966 | 84 | 80 |
| af1ee92, after the last fixes to the core, on new seeds | 4 | 0 | 8,027 | 62,295 | 298 | 26 | 31 |

The middle rows ran on five 8-core virtual machines, and up to half of their runs had disks that fill and lose power. About sixty more
runs served to find causes. A seed does not fix the timing, so the last two rows' sixteen passes are weak evidence alone.

Of the 32 failures, eleven were read in detail, and the rest were put down to the same causes by their kind. Seven of the 32 reported a
lost write. In the three that were traced, the check's own editor had outlived a power cut. Three others began on the first release with disks
that fill, where it is known to lose saves. The 81 later runs, which do neither, reported none. No run left a wrap for an evicted key, or logs that differed.

| | What a client saw | Cause | Test |
|---|---|---|---|
| 1 | After bytes were altered, `verify` failed for good on files that were whole again. | A version that was lost whole stayed in the set of the lost when a peer supplied it. | `TestVerifyPassesOnceAPeerHasSuppliedWhatWasLostWhole` |
| 2 | `verify` failed for as long as history kept a version that no member had. | Nothing let go of it. | `TestVerifyPassesOnceAFileThatNobodyHasIsSavedAgain` |
| 3 | `sync` succeeded on every member while a listed file had no copy, and they showed different folders. | It waited only for content that the device had held, or that was on its way. | The audit of `lose-many` |
| 4 | A device that woke on a new address synced with the first member to answer, within 4 ms. | Frames that had waited in its sockets counted as recent contact, which excuses it from asking. This explains the one bad run of `TestWakingOnANewAddressHearsOfAnEvictionFirst`, though 60 repeats of that passed. | `TestOldFramesDoNotExcuseAMovedDeviceFromAsking` |
| 5 | An emptied device synced files that the rules ignore. | It took saves before it had the rules. It now refuses them, if it has ignored files. A new device cannot know, which the manual says. | `TestEmptiedDeviceNeitherSendsNorListsByItsIgnoredFilesAlone` |
| 6 | It also listed a directory as if its ignored files were all. | The private side answered for a shared directory that had yet to arrive. | The same |
| 7 | `put` of a tree synced ignored files, in 9 runs of 60. | The rules were read in parallel with the rest, and were overtaken. | `TestPutOfATreeObeysItsRules` |
| 8 | An obsolete version took a file's name, and the newest edit became a conflict copy. | Giving up a lost save brought back the latest past version, though a living edit had replaced it. | `TestGivingUpASaveBringsBackNothingThatAnotherHasReplaced` |
| 9 | A device with no store and no log exited when its disk filled. | An empty store set no space aside. | `TestEmptiedDeviceTakesBackItsLogOnAFullDisk` |
| 10 | A file that was written and then renamed was served empty under its new name. | The rename showed while the edit waited for its content. | `TestRenameDoesNotShowBeforeTheEditThatItFollows` |
| 11 | `verify` never returned, in five runs, each after erased content and a restart. | A snapshot between a repair and its commit recorded a version as both held and damaged. That was found by reading: no hung process was examined. | `TestRepairThatASnapshotOvertakesIsNoLongerDamage` |

The lab found one more, in four of eight seeds of `corners.json`. A rename followed by a new file of the old name was taken for an editor's
backup, which undid another device's rename. That rule now holds only for names that look like backups.

Five more failures were each seen once. They were [traced later](#five-failures-seen-once).

**Where the check was wrong, or had to follow the design.** Each of these relaxes the judge. They have since had [a second reading](#second-readings).

- A name in a listing, or a read through a cache, no longer shows that a device holds the content.
- "Not here" is a right answer while a member is lost or out of reach, but not for what a device with no cache had at the last audit.
  Erased content may be called damage on the same terms.
- `verify` may fail on history that was erased, but has to pass by itself in the end.
- A hub can carry a member's word across a partition, so an eviction can be complete while the admin and that member are apart.
- A device that was held before it had any file yields none.
- A new file under a name that a move has left is not judged as that file.
- The slow editor outlived power cuts, and then overwrote edits that it had not seen. It now dies with its machine.
- No disk is filled under the first release, and a device whose disk was just full is killed rather than asked to stop.

One rule was tightened. The 100 ms that it allows for two clocks now applies only to runs across machines.

**Other runs.** `TestPowerCutsLoseNoSyncedWrite` passed 25 times of 25, so its one old failure stays unexplained. For power cuts on separate
machines, see [Cutting the power](power-cuts.md#format-2).

## A liar, locks and directories

The promises and the manual were listed again, by a checker that had written none of the product, and compared with what the judge could see.

| Promise | What was missing | Now |
|---|---|---|
| One liar leaves a file one copy, and the eviction restores the second | No member lied. | `--liar` |
| Two members hold each file, with caches too | The audit believed the product's own count. | All members are stopped together and exported. |
| The same, during the faults | Any one member away excused "not here". | An unchanged file needs two away. |
| A pin keeps a file | Files were pinned, but that was not judged. | The pinned file must be in the export, and readable when cut off. |
| A device can read its own save | A file that changed in the round was exempt. | Only another device's change exempts it. |
| A locked device answers nothing, and loses nothing | Nothing locked. | `--locks` |
| A directory moves as one | No client moved one. | One new file in six has a directory to itself, and moves with it. |

Still left to other tests: `restore --device`, the hub policy for unlocking, the thinning of history, the size of a cache, hard links, two
liars, a save into a directory that is being moved, and what `evict` and `leave` say of files that only one device holds.

**How the liar is made.** The lab's thief alters frames inside one process. Doing that from outside would need a second
implementation of the transport, and a switch in the product would ship the lie. So the liar is the real program, built with seven
substitutions, as the simulator's mutants are. Only this way was built. In one look at a run, it had 2 of 66 files, and the others counted it for all of them.

Two broken builds were tried as the honest members:

| Build | Runs | Caught |
|---|---|---|
| Drops a copy once one member reports it and says yes | 2 | 2, as `sync` never ended: files had one copy, and in one run a file had none |
| Needs two reports, but only one yes | 6 | 1, with a file lost |

The second loses a file only if two honest members let go within one round trip. Leaving each of them alone with the liar was meant to force that, and
did not: a device that has restarted counts no copy on a member that it has yet to reach. The simulator catches that build, and this check should not be relied on to.

**What it found.** The first two needed the moved directories and the stricter test, and not the liar.

| What a client saw | Cause | Seen |
|---|---|---|
| After an upgrade and a refill, `ls -R`, `get /` and `export` silently left out most of the folder, for good. | The carrier of a moved directory first came as a bare header. That stub was then taken for the directory's last state, and its zero id made it the root's. | Seeds 23000, 23004 and 27007 |
| A deleted file stayed in a peer's history beyond its 30 days, for ever. | The deletion counted as unsynced once its author had forgotten it. | The stricter `TestAutosaveLeavesLittleBehind`: 377 versions stayed |

The check was wrong four times. It took the move of an emptied directory for a move of its file (30001), asked a locked device to evict (25010), and
waited for a second evicted device to rewrap (26014). And it let no file with one writing device have a conflict copy, though two clients there
may edit one version at once. That last failed `TestPromisesHoldFromOutside` once; the record was not kept, so the cause is inferred from its message.

Once, the check had to follow the product. `sync` now fails when a change that it waits for is given up, where it used to succeed. In seed 28013 a device's content was
erased under load, and its `sync` said so. The audit now allows that one message once, in a round that lost a device. This relaxes the check. Its second reader wrote that change to `sync`.

## Five failures seen once

Four of the five records were still on disk. Waiting for fresh seeds would not have done: of the five, only the first came again. What worked was to read the
record for a guess, and then to force that case.

| Seed | Whose | Cause | How sure |
|---|---|---|---|
| 9006 | The product's | A rename over a file waited for its content, though what it had covered was gone. So an emptied device that refilled from a member with erased content had nothing under the name. | It came again in seed 30015, and in 2 of 18 forced rounds, where the tree was printed. After the fix, 0 of 33. |
| 10301 | The product's | The mount knew programs by their process ids alone. A `mv` that got the id of one that had exited inherited what that had seen, and its save became a conflict. | Forcing the id gives the same symptom every time. The record has no ids, so for that run it is inferred. |
| 8325 | The product's | Fault 9 above. | Filling the disk just after it was emptied gave the same record on the commit before that fix, in the second round, with the daemon's reason. Twelve such rounds pass after it. |
| 8302 | The check's | The thief's backup had been taken 0.7 s after its store was erased, while it was cut off with another emptied device. It had nothing to yield. | Read from the record. The rule now looks only at what the present disk is known to have held. |
| 10305 | The check's | Every compaction makes new wraps, and `verify` lets one start. The check took its sample after `verify`, and searched the disk later. | Read from the code; not reproduced. The device is now frozen for the search, which is repeated if the sample has changed. |

The first guess for 10301 was that an editor had outlived a power cut. That run had none. But the gap was real, as the editor was ended before the cut and could read again in between, so it is closed.

## Second readings

| Check | Verdict |
|---|---|
| The 100 ms for clocks | Sound. It only lets a read precede the write of the very bytes that it returned, and no fault could make those up. The differences seen were under 1 ms, so it is generous. |
| A listing, or a read through a cache, does not show that a device holds the content | Sound. |
| "Not here" while a member is away | Too wide, and narrowed as above. A download that breaks off also counts as "not here", so that is narrowed with it. |
| `verify` may fail on erased history at first | Sound, but wider than it need be: an erasure in any earlier round allows it. |
| A hub carries a member's word; a held device yields nothing; no history after a deletion on a full disk | Sound. |
| A new file under a name that a move has left | It exempts the moved file too from the rule on sole writers. `kept` still covers both. |
| The simulator's twin, and its barrier | Sound. The barrier's excuse opens the disks. `forgetTorn` also forgets a header that was wrongly dropped before the cut, which the ledger still catches if it was acknowledged. |
| The simulator's other excuses | Four were looser than format 1's. Any waiting version excused "no such file", which is seed 9006. A lost save with one copy excused the synced one under it. So did any later save at the path. And a rename could be undone unseen. None decided any of 10,000 schedules, and all four are now narrowed. |
| `TestAutosaveLeavesLittleBehind` | Its bound on bare headers was 2,048, and it makes about 1,800 at most, so that could not fail. It again bounds all versions together: 120, plus on a peer what the guard keeps of 600 saves. Once history has expired, each device must keep one. |
| `TestManySavesOfOneFileStayBounded` | The same: 600 after a checkpoint, plus the guard's 1,000 on the peer, and then one. Peers do keep more than in format 1, [by design](history.md#one-a-day-was-not-enough). Both tests now ask for the checkpoint. |
| `TestRewrapStorm`'s trigger | As strict. It still fails unless the kill leaves both old and new wraps. |
| `TestLargeFileLeavesWhileItIsWrittenAndOnlyOnce` | In all it allows 2.6% over the file's size, where it allowed 2%. But bytes that are sent twice may now be only 0.1%, which is what it is for. |
| The mount's watchers | Stricter: a move must be heard as a move. |
| The mount's links | Looser. `TestLinksMadeAndEditedApart` dropped a link to a file in conflict, which is now refused, and counts two bytes where it named both contents. |
| Sharing a link with CUBIC | Looser, in the commit that changed the controller: 25 to 60% became up to 75% behind a small buffer, and as little as 10% on a fast link. Those were the product's limits. The upper one has since come back to 60%, but for one path with 70%. |
| The lab's wait for content | Sound. It only delays the end, and the same judge follows. |
| `wantLost` | It let erased content be called damaged, where the release said `catching-up`. The product has since gone back to that, and the five tests of erased content demand it again. |
| `test/foldersim`, while an edit waits for its content | It was looser, as no call was compared with the model while any version waited. Now only a call during which one stops waiting is left out. |
| The simulator: a version that returns beside a give-up | Looser. It excuses every ancestor of a version that was given up, even if it takes the file's name, as in fault 8. The promises allow only a conflict copy. |
| The simulator: `sync` says that a change was lost | Sound for reused content and torn saves. It is wide in allowing that for good on a device that has once lost its disk. |
| The judge: a save over a file from before the run | Sound. It does not require that the device was catching up, but another rule judges a wrong "no such file". |
| `TestASmallSwarmSeesEveryEviction` | The same results are asserted. It allows two minutes where it allowed ten seconds, and repeats a refused eviction, so it no longer notices either. |
| A link onto the same bytes in the folder's random test; the waits across an unlock | Sound. |
| `TestZeroDaysKeepsNoHistory`, `TestUndoFailsUnlessItIsDone`, `Pause` | Stricter. |
| `TestStaleWriter` on TCP alone; fake clocks on one processor under the race detector | As strict in what they assert. The second tries fewer interleavings. |
| The lab's rejoin after a leave, and its repeated deletion | Sound. A deletion is repeated only if the file has changed. |

**Parsers.** Coverage of all fuzz targets showed which new parsers none reached. Six targets were added: the API's tags and bodies, a hub's contacts, the saved reports
of copies, format 1's marks, and the rules for ignoring. About 25 s of each found nothing. The mount's drafts and the note of an undo are authenticated before they are parsed, and have none.

## The last runs of format 2

All were on fresh seeds, and none was run again. The first row spans the day's fixes, to both the product and the check.

| Code | Runs | Failed | Changes | Reads | Outages | Disks lost | Membership changes |
|---|---|---|---|---|---|---|---|
| b45ddb7 to c48e5e7, in every mode, 40 of them with a liar | 171 | 13 | 353,142 | 2,861,692 | 14,504 | 966 | 1,548 |
| 84d7b62, seeds 40001 to 40016 | 16 | 1 | 37,077 | 259,929 | 1,407 | 97 | 155 |

Of the sixteen, three had `--liar`, five `--caches`, five `--disks`, five `--loss`, three `--from` and three `--locks`. Their homes were in memory, for the reason in the third row below. A power cut there
still drops what ext4 had not written to its image. The scripts for the 47 known faults of the first release also pass on 84d7b62.

Six of the fourteen failures are described above. These are the rest:

| Seed | Whose | What happened | State |
|---|---|---|---|
| 34008 | The product's | A device that had yet to hear of its eviction saved by rename. The temporary file reached the others and the rename did not. After it rejoined, the bytes were there only under the temporary name. | Fixed by 84d7b62. |
| 29036 | The product's, it seems | Appends through the mount were refused on a full disk. The log then says that the closed file could not be saved. Once there was room, the old bytes showed under the name on another device, and the newer edits as a conflict copy. Nothing was lost. That a refused write leaves the file to be saved is inferred: in one direct try the write was accepted. | **Open.** |
| 29034, 28028, 34014, 28031 | The machine's | `verify` found and repaired a few versions after a sync. The machine's disk had fallen to 6.4 GB free, and under 8 GB no history is fetched. A file that is erased and then replaced stays damaged until it is. A direct try gave 2 such versions on a crowded disk, and none on a roomy one. The last of the four followed a rollback, and is put down to this by its time and kind. | The check needs 8 GB free, or half of the disk. |
| 34007 | The check's | A liar and a lost disk took both copies of some conflict copies. Ordinary files then stood under their names. The audit restores such files by name, and its length shows that it got that far. | **Open:** it should delete a lost conflict copy. |
| 40001 | The check's | Both holders of a file lost their content together, which is allowed to lose it. One of them then renamed the listed file. The judge held that the new name had to last. | Fixed in the judge: see [below](#a-rename-of-a-lost-file). |

Apart from that name in 34008, and the files that the broken root hid, no run lost a write that was owed. None left a wrap for an evicted key, or ended with logs that differed. A seed does not fix the timing, and the product changed until minutes before the last sixteen, so they are weak evidence alone.

Seed 29036 has since been reproduced and fixed. A small write on a full disk is never refused by itself, since it stays in memory. It is refused when it must first
read the rest of its page, which was absent on that cached device. `TestRefusedWriteMakesNoVersion` gets the same from a damaged chunk. The file now
counts as changed only if its editor has taken something.

## Format 3

The core's rule, the scheduler and the congestion control were replaced, and the check ran beside that work. Its author wrote none of the product.

### The promises, listed again

The first table of this page still holds. These had never been judged from outside:

| Promise | Judged by |
|---|---|
| `restore --device` brings back what a thief overwrote, moved or deleted, and removes what it made | `undo`: the tree must be exactly as it was. |
| It leaves the owner's later edit alone | One file is edited between the theft and the undo. |
| It goes on as absent members return, and across a restart | Half the time a member is cut off with the thief. The device that undoes is killed during the command, after it, or both. |
| Under the hub policy, a home that was off until its eviction opens nothing | `policy`: it is exported and run three times: at once, after one to three hubs are emptied or rolled back, and once all are whole. |
| Members still unlock | They are killed all through that round. After one lost hub they must unlock by themselves, and after more with `restore-shares`. |
| A release lets the home join again with its files | The round after. `kept` covers its saves. |
| `admin locks` is true | Never "no" of a device that has answered since, nor "yes" of the seized one. |
| A write under one name of a file shows under all | Files that are only linked, appended to and put, under any name. |
| No change of the rules sends an ignored file or loses it | `rules`: no other member may find its name, even in history. Its last confirmed edit must be on its device. |
| A device that is not upgraded hears of an eviction | `upgrade-evict`, from both releases. Hubs and the admin start on the old program too. |
| All of these hold on a rough path | `--rough`. The judge allows nothing for it. |
| Synced outlasts a power cut | [On separate machines](power-cuts.md#format-3). |

The kernel at hand has no `netem`, so a rough link is two TAP devices with the lab's `wan.Line` between them. The first try killed a daemon now and then: the thread that had entered
the switch's namespace was ended, and had earlier started that daemon, which dies with its parent. The thread now returns to its own namespace.

Still left to other tests: the thinning of history, the size of a cache, two liars, the order of changes that belong together, offline allowances, sleep, `--keep-key`, forgotten
phrases, revoked admins, NATs, and a thief who alters the program in other ways than lying about copies.

### What it found

| What a client saw | Seeds | State |
|---|---|---|
| An undo did not go on when a member returned with more of the thief's changes. The member was marked as covered before they had arrived. | 1, 110, 113, 202, 203, 221 | Fixed by 0918789. |
| A member that was catching up said "no such file" for a file that nobody had deleted, and went on saying so while it was cut off. | 1, 2, 415, 420, 421, 422, 502, 517, 802 | Fixed by 6b6313f. |
| An editor's save of an ignored file was synced, when another device moved the directory between the editor's rename and its write. | 424, 513 | Fixed by e7e8c27. |
| The names of a hard-linked file disagreed on which side of a conflict was the copy, and then parted. | 104, 121, 209, 226, 228, 304 | Fixed by 0918789. |
| After a kill, with no member in reach, `cat` and `export` gave no version of a file whose successor was half fetched. | A power cut | Fixed by 1a92f9a. |
| `fsync` on the mount never returned, for a file with no copy left. | 224 | Fixed by 7c8ef38, on the evidence of a unit test. |
| After a purge and a kill, `verify` failed for good on history. | 118, 302, 304, 413, 803, 813 | Fixed by b9f8078. |
| `mv` and `ln` failed with `ESTALE` while another device edited the file. | 4, 109, 422, 501, 929 | Fixed for `mv` by ce2583b. For `ln` by 46852f9. |
| A link that only an evicted device had came back as a file of its own. | 417, 420 | Fixed by 7bd949f. |
| A linked file in conflict kept a name from which it had been renamed. No bytes were lost. | 109, 408, 422, 514, 909 | Fixed by 7bd949f, on the evidence of [a model](file-identity.md#the-writer-of-the-losing-side). |
| A device on a backup of a 0.1.0 home gave one old read on the mount, 20 ms after it started and with all members connected. | 510 | Fixed by fc82846: see [below](#the-open-seeds-again). |
| A daemon that was killed never ended, and nor did a program's `fsync` of a directory. One of its threads was invalidating a name there, waited for that directory's lock, and kept the FUSE device open. `umount -f` frees both. | 801, 901 | [Another process now writes such notices](mount.md#a-kill-during-an-invalidation). The hang was not reproduced. |
| A device's first save after its conversion from 0.1.0 was synced, though the rules cover its name. It was catching up. | 1010 | Fixed, if the cause was that [files vanished while twins merged](migration.md#files-that-vanished). A test showed that they did. |
| After its content was erased, `verify` failed on a file that three members held a moment later. | 1018 | Fixed by 97cba9c, if the cause was that it judged before all had reported. |
| After its content was erased, a device's `sync` said "a change was lost" twice running. | 518 | [Fixed](firm.md#what-saved-and-sync-said-of-changes-that-wait), if the cause was that losses came in batches. The record is gone. |
| A refilling device that had the rules' header and not their content ignored every new file, for good. | 224 | Fixed by e8493ee. Until then the audit ran `unignore`. |

The "no such file" resisted four scripts and forty simulated schedules, which all guessed at stubs and lanes. What found it was a build that printed the file's versions at the moment of the wrong
answer, under clients that read nothing else. One run in 28 hit it. A checkpoint was being staged. A version that it called dead had arrived and retired the one that was shown, while the successor still waited for the gate.

### Where the check was wrong

- It lifted a cache by leaving out `--cache-size`, which a home now remembers. Later rounds then ran with caches that the judge did not know of (seeds 203 and 224).
- It gave up lost files from one listing, though each step can rename the conflict copies under a file's other names (220 and 227). It now lists again, and deletes a lost copy, which also closes seed 34007.
- It waited for the deletion of a lost file to sync, which may follow another lost file (1003), and looked for lost files only once (503). Both causes are inferred.
- The first rule for links asked that all names show the same copies. A link takes no copy from before it, and a rename parts the sides of a conflict. The rule was narrowed to that before it was first committed.
- It renamed unread files while an earlier release ran, in which an edit need not follow a rename (118 and 414). That round now leaves them their names.

### Second readings

| Change or excuse | Verdict |
|---|---|
| A deletion that found no space excuses nothing; `verify` may fail only in the round of an erasure; "not here" needs an unsettled change; a save over an unseen file needs a start | Sound. Each is narrower than it was, and has its record. |
| Marks | Sound. |
| A rename may lose to another device's rename of the same file | Too wide: the file could end with neither name. It must now have one of those that it was given. |
| Links and purges only in rounds with small caches | It kept two faults out of the default run. Undone. |
| Two programs on one device that edit one version at once; a second evicted device need not rewrap | Sound. |
| Any outage of a device excuses its errors | Too wide. A pause only delays a call, and it hid a `mv` that failed with `ESTALE`. It now excuses only a call that had waited for 5 s. |
| A file's only writer is excused by any later kill, and by any earlier loss of its disk | So wide that the rule judged almost nothing here, where every device is killed. A kill now excuses only a change that was not yet durable, and a loss only in its round. |
| "Not here" needs a member that was lost in the round | Too narrow for the lab, which has no audit before its one round, so no loss counted. A round with none now starts with the run. |
| `catching-up` is allowed for the rest of a round after a start | Wide, and left. The audit shows only that it ends. |

### The runs

The check changed between the rows as well as the product. No failed run was repeated in order to pass. Most ran three or four at a time on 8-core virtual machines.

| Product | Seeds | Runs | Failed |
|---|---|---|---|
| 5a6e2aa and 428be2e, while the new events were being written | 1 to 11 | 11 | 8, most of them by the check's own faults |
| afd98cc | 101 to 122 | 18 | 16, all on the first rule for links. Ten records were judged again without it, and six failed. |
| 3fec7bd | 201 to 229 | 24 | 9 |
| 872d1d4 | 301, 302, 304 | 3 | 2 |
| 1995492 | 401 to 424 | 21 | 9 |
| 61d5b92 | 501 to 518, 601 | 19 | 8 |
| 2acb7bd | 801 to 818 | 18 | 4 |
| c28622d, one round each, with clients that read only the shared files | 901 to 945 | 45 | 901, 909, 929. None said "no such file". |
| ba0685a | 1001 to 1018, 1021 to 1026 | 24 | 1003, 1010, 1018 |
| 5c99697 | 2001 to 2018, 2020 to 2037, 2041 to 2046, 2051 to 2053 | 45 | 2004, 2026, 2037, 2044 |

The last row has 45,952 changes, 452,971 reads, 2,106 outages, 145 lost disks and 263 changes of membership. Eight of its runs had rough links, eleven began on an earlier release, and two had a liar.
None leaked to an evicted key, opened a seized home, left an undo unfinished, or ended with logs or folders that differed. Its four failures were at first only read from their records:

| Seed | What happened | What is known |
|---|---|---|
| 2004 | Two of three devices lost their content together. Appends that all three had held a round before were then in no file, though the third kept its disk. | A later version of that file had lost both its copies. The audit then restored the first readable version in its history, and got a conflict copy's bytes. Whether the right version was still there, or had been purged by the load, is not on record. Until that is known it counts as a lost write. |
| 2026 | After an upgrade from 0.1.1 under purges, `verify` found one damaged version, and repaired it. | The old program has the fault that b9f8078 fixed, which would explain it. |
| 2037 | Among caches, and with an eviction, one name of a linked file showed bytes that another lacked. | No append was lost. |
| 2044 | `verify` failed on 15 old versions a round after two devices had lost their content. | It had passed in the round of the loss. Before this release's narrowing, the check would have waited for them to be let go. |

### The open seeds again

The records of those runs were gone, and a seed does not fix the timing. So the record was given what it had lacked: each purge, each audit's `sync`, and every member's attempt to read every
version of a lost file. Then the seeds were played again, and lost files were forced with six or eight rounds of `lose-many`. Ten of these 25 runs failed.

| Seed | Whose | Cause | State |
|---|---|---|---|
| 2004 | The check's, by its kind | In forced runs, the survivor had the missing edits whole in its history. The audit had passed over them: it deleted a lost conflict copy, or would have restored a present one, which history lists first. | It now runs a plain `restore`. What a lost save replaced counts as kept only if a member has read it back. Reading for this also found 2822b54. |
| 2037 | The product's | It came again at once. A device that joined again brought back a linked file as a file of its own, with names that were taken. One name's copy then became a real name. The first diagnosis overlooked the rejoin. | A link now comes back as a link (7bd949f), and the seed passed once. The mount could also save under a copy's name, and so make it real. That is [fixed](file-identity.md#saving-under-a-copys-name). |
| 2026, 2044 | Not repeated | Neither `verify` failure came again. | 97cba9c covers the second. The check no longer waits for `verify` to pass. |
| 510 | The product's | It came again. A device that is far behind answers at once for what it has just saved, and a conversion writes every file. Format 3 backups are not converted, which is why forty reads of them had been right. | Fixed by fc82846. |
| 2044, 2004 and 2010, forced | The product's | With files that had no copy, `sync --wait all` rightly blocked, and then succeeded. The first guess, a waiver from an old disk, was only read from the code. The recorded times showed that each `sync` ended in the 2 ms in which a session moved between TCP and QUIC. | Fixed by 4fbd32e. It now fails by itself, and names the files. |
| 518 | The product's | `admin locks` said that a seized device had been unlocked. Two hubs had been cut off from it, and took their timeout for its last contact. | Fixed by 5d7d826. |
| 2016 | The product's | On the mount, `mv` took another name of a linked file, if an edit arrived during the call. The merging of names was suspected first. A loop of renames beside a loop of edits hit it within 60 tries. | Fixed by b0e874d. |
| 2016 | Not known | After three of four devices lost content, `sync` reported a lost change and then passed. `verify` then named one more, at a path that was whole. | A test gets the same from [a rename whose bytes were replaced and then lost](firm.md#what-saved-and-sync-said-of-changes-that-wait), and that is fixed. The record is gone. |
| 2026 | The check's | A returning device's conflict copy lacked a link that was made while it was out. | Allowed, for that copy alone. |

### The last runs of format 3

Three ran at a time, on a machine whose load was between 30 and 190. Each row has every mode, and all seeds were fresh. Seeds 6001 and 6007 were played a second time, after the check had been mended.

| Product | Seeds | Runs | Failed | Changes | Reads | Outages | Disks lost | Membership changes |
|---|---|---|---|---|---|---|---|---|
| 98c25ad to b0e874d | 6001 to 6018 | 20 | 6001, 6007 twice, 6012 | 31,763 | 274,334 | 1,512 | 131 | 150 |
| **58d95ce** | 6019 to 6031 | 13 | 6031 | 27,153 | 206,689 | 1,041 | 85 | 107 |

All five failures were put down to the check.

| Seed | What happened | State |
|---|---|---|
| 6001 | `verify` could not repair an altered old version, which both other members had purged. | Allowed once, if every other member has purged that file. |
| 6007 | The audit ran `restore` on a member that had purged the file. | It runs where the version was read. |
| 6007, 6012 | The judge took the audit's own restore for a replaced version that had come back. | The record now names the restored version. Both records pass once it is filled in by hand. |
| 6031 | Both holders of a file lost their disks as a third device renamed it. The rename was called synced, the audit deleted the lost file, and the judge held that its new name had to last. | Fixed in the judge, with seed 40001. |

Seed 6007 also showed a fault that no rule judges. On a device whose content had been erased, history listed one version ahead of its readable descendants, so a plain `restore` went back too far. The later ones were still there. [Such faults are fixed](history.md#the-order-of-history), though that seed was not played again.

### A rename of a lost file

In seeds 6031 and 40001 the product kept its promises. A file whose every copy is lost stays listed until a user deletes it, and its rename is a change like any other: it was on two disks, and it stood.
The audit then deleted the file, as the manual asks, and the judge took that for the rename's undoing.

The first plan was to let a move bind only while its content does. That would excuse any rename near a loss. The judge instead takes the names under which the audit found the file to delete it.
So the new name must have been listed, and the old one must not. `TestRenameOfALostFileMustStandUntilTheAuditDeletesIt` has five records that still fail. The two runs' own records are gone.

### Seeds from 7001

Two ran at a time, on a machine whose load was up to 80, while the product changed under them. They went through every mode in turn, and some named their events. No seed was played twice.

| Product | Seeds | Runs | Failed | Changes | Reads | Outages | Disks lost | Membership changes |
|---|---|---|---|---|---|---|---|---|
| 99c8369 | 7001 to 7012 | 11 | | 15,389 | 150,994 | 834 | 76 | 74 |
| 67a96f8, and a draft of it | 7011 to 7031 | 19 | 7019, 7029 | 32,006 | 322,589 | 1,406 | 126 | 144 |
| e7ad736 to 98a423a | 7035 to 7056 | 22 | 7041, 7045, 7055 | 35,952 | 366,974 | 1,854 | 128 | 191 |
| d94a11d to 6596941 | 7057 to 7077 | 21 | 7067, 7072 to 7075 | 40,369 | 386,571 | 1,615 | 146 | 162 |
| **f3aee1a** | 7078 to 7085 | 8 | | 12,138 | 111,678 | 660 | 47 | 65 |

None lost a write that was owed, or left a wrap for an evicted key.

| Seed | Whose | What happened | State |
|---|---|---|---|
| 7019 | The product's | `admin locks` said that a seized device had been unlocked. Its eviction had been sent to its dead connection, and the end of that counted as a contact, rounded up. The path is inferred, and a test gets the same answer. | Fixed by 1f6551f and 6596941. The first counted only messages, and so missed a laptop that stops between two heartbeats. A member that has died within the last 8.5 s is still taken for online. |
| 7041 | The product's | A file that was edited just after an upgrade came back as a conflict copy. | [Fixed](migration.md#a-late-twin-that-stayed) by d94a11d. |
| 7055 | The product's | A linked file's old name came back, after 16 renames of its other names that were made apart. | [Fixed](file-identity.md). |
| 7074 | The product's | A device stopped as it left, and said that its disk had failed. A rewrite or a collection that was under way had a mark to append, and only a member can. | Fixed. `TestRemovalDuringARewriteIsNoFailureOfTheDisk` gets the same message. |
| 7073 | The product's | A file has one name. One device renames it. Another, apart, links it and renames the link. The first name is then back, and the new one gone, since the link's rename outcounts the other. Three steps in `rules/folder` give the same. | **Open.** A rename of a single name lists no lost name, and to list one would change how two renames made apart are merged. No bytes are lost. |
| 7067 | Not known | A device that had joined again six seconds before was killed after `sync`. Its export gave other bytes for two files that had been edited late in the round, though it had been counted as their holder. For one of them, those were of a version that it had held before. | **Open.** The home is gone. Whether the newer content was missing, or only not shown, is not known. |
| 7029, 7045 | The check's | An undo on a cache, with a member cut off, said that some content was only on offline members. | Allowed only on a cache, with a member away that is not the thief. |
| 7072 | The check's | A device that joined again brought back its own version under a name that another was leaving. | Allowed for bytes that only its old home had. |
| 7075 | The check's | A device on an old disk renamed a file from a name that it had since left, and lost. And the audit had deleted one of a lost file's names, which then showed other bytes. | Both are allowed, for that name alone. |

The records of 7072 and 7075 pass as they are, and those of 7029 and 7045 once the undo's outcome is filled in by hand. Each allowance has doctored records that still fail.

## The last record

The tester of the record of clients' requests played three loads on a63074bc, with checkers that are not in this repository.

| Load | Size | Result |
|---|---|---|
| Links, moves and deletions made apart, through the mount, commands and API, with caches. Kills, pauses, lost indexes, emptied and restored stores and homes, joining again and checkpoints. Three runs had hubs, which suffered the same. | 34 runs, about 24,600 requests | No loss, no divergence, and no change by a refill. A cache [refused some renames](bugs/cache-cannot-rename-file-that-outlived-deletion.md). Four falsified records were all caught. |
| Writes under power cuts, partitions and evictions, with hubs killed, paused and emptied | 20 runs, about 9,000 synced writes | 15 were clean. Four had alarms that begin with [a move over another device's edit](bugs/move-over-read-file-makes-conflict.md). One found a marker: see below. |
| An earlier tester's load | 20 runs | All were clean. |

Seven ways out of a new device's doubt (81fb46ea) all converged. Every damaged segment on a device that had missed a checkpoint gave `catching-up`, and 28 kills of a lone device amid checkpoints gave no false alarm.
Scripts aimed at the code found five more bugs, all of which 0.2.0 has too: two of `verify`, and one each of a checkpoint, a hard link and a timeout.
The three loads were played again on 7e33fc7c, the last change to the code, with two seeds each. Their only complaint was that `ln` of a conflict copy gives `EPERM`, which [the manual](../docs/mount.md) says it does.
The record says nothing of the pages, locking under the hub policy, installing and upgrading, or what is on the wire, and little of networks and hubs.

### A marker in two homes

One run found a plaintext marker in the homes of its two devices without a cache. The homes were not kept, and the check did not say which marker, or where. Four reruns of the seed found none.

Chance is the likeliest cause, but is not proven. Three markers have five bytes. In the last rerun a full home had 194 MB, and the full homes have the same sealed chunks, so one match shows in all of
them, and seldom in a cache of 10 MB. That is 3 × 194e6 / 2^40, or one run in 1,900, and about 1% for the 23 runs that the tester made. In that rerun no home had even the first four bytes of those markers.
The first three were in the full homes 38 to 41 times, where chance gives 35 and the magic numbers that begin with `LBX` a few more. A marker for a search of this size needs eight bytes or more.

## Release 0.3.0

Seven seeds ran on ae7fdec6, which has roles, and lacks the last three fixes and the notices.

| Seeds | Flags | Result |
|---|---|---|
| 9311 to 9313 | `--from` 0.2.1 | No violation |
| 9321, 9322 | `--clocks --caches --locks` | No violation |
| 9301 | `--shifts --bucket` | No violation |
| 9302 | The same | Stopped in its round `depot-site` |

In 9302, `recover` said for two minutes that the depot had yet to hear from the other hubs. By the logs, the hubs had restarted 15 s before one of them was lost.
In fact two were lost, and the third [waited for them](depot-keepers.md#doing-without-a-keeper). The seed was run three more times. It failed in the same way with a fix for one absent keeper.
With the whole fix it once stopped in round 3 on a process that had ended, and left no logs. It was then in the background of a shell that exited, and was probably [signalled](#a-process-that-had-already-ended). Under `setsid` it played all 12 rounds with no violation.
By then the run's admin ran `admin hubs vouch` when a listing that it waits for was refused, as the manual now asks.
The run's second violation, a read on a folder that was not mounted, is dated when the run gave up, and the device logged that it was unmounted from outside.

Two more seeds ran on 90264fe8, with `--shifts`. 9331 had no violation. 9332 stopped in its seventh round, because a process that the run meant to signal had already ended.

### A second reading of `hubs vouch`

A model that did not write the change found it less strict than before. The admin vouched whenever any awaited listing was refused, so counts that were partial with no loss behind them would have passed, and so would a vouch that the hubs forgot.
The admin now vouches only in the audit, if three hubs or all have lost a disk, and one has since the last vouch.

### A process that had already ended

Seed 9332 said "os: process already finished", had a dead mount, and left no logs. So did one run of 9302, apart from the mount, of which nothing was noted. Played again, 9332 passed all 12 rounds, which shows nothing about the first time.

The missing logs were the clue. A failed run saves them, but it first thawed its frozen daemons, and gave up if one was dead. So a *frozen* daemon had died, and a frozen process cannot exit by itself.
The same early end skipped the unmounting, which leaves the dead mount of any device that was killed between its shifts.

| Guess | Test | Result |
|---|---|---|
| A device crashes in a round of shifts | Read the check's clean-up | It would have left logs. No daemon ended unasked in any run below. |
| A daemon dies with the thread that started it | List the check's threads five times a second, for the last 270 s of seed 9332 | None of 36 ended. |
| A hang-up | Send one to the run's process group | The check dies too, and prints nothing. Under `nohup` all survive, and it passes. |
| `SIGTERM` to the group, as `timeout` sends | Send it while two devices are frozen | **All three signs:** the same words, `d2.mount: transport endpoint is not connected`, and no logs. With none frozen, the words differ and the logs are kept. |

The check caught the signal, but looked at it only between seeds. It played on without its daemons, and blamed the product: that test had 251 violations. Who signalled the first two runs is not on record, so their cause is inferred from these signs.

Since e38ec2fb an interrupted run stops and gives no verdict, logs are saved whatever has died, and the error says which daemon ended and how.

### Seeds from 9401

Two ran at a time, and the last eight four at a time, on a machine whose load was mostly between 60 and 330. Of 23 fresh seeds one failed, and none was played twice.
With the replay of 9332 they have 38,350 changes, 4,132 deposits, 497,615 reads, 2,206 outages, 203 lost disks and 170 changes of membership. `--from` is 0.2.1.

| Product | Seed | Flags | `--events`, or the number of rounds drawn | Violations |
|---|---|---|---|---|
| 3d123906 | 9332 | `--shifts` | 6 | 0 |
| | 9401 | `--disks --from` | 6 | 0 |
| | 9403 | `--shifts --bucket --disks` | `depot-site,lose-many,depot-bucket,evict-blackout` | 0 |
| 26580d0a | 9404 | `--shifts --clocks --locks` | `depot-site,empty,depot-in-turn,evict-unheard` | 0 |
| | 9406 | `--shifts --disks --from` | `upgrade,depot-blackout,empty-two,lose-many,depot-full` | 0 |
| | 9407 | `--shifts --caches --locks` | 3 | 0 |
| | 9409 | `--disks` | `empty-hubs,lose-many,empty,rollback,empty-other-hubs,evict-hubs-fail` | 0 |
| 12100397, or 238ce833, which came as it was built | 9410 | `--shifts --bucket --clocks` | 3 | 0 |
| e38ec2fb | 9411 | `--disks --caches --rough` | 6 | 0 |
| | 9413 | `--shifts --from` | 3 | 0 |
| | 9415 | `--shifts --disks --bucket` | 3 | 0 |
| 3c7496f7 | 9416 | `--clocks --caches --locks --disks` | 6 | 0 |
| | 9418 | `--from --caches --disks` | 6 | 0 |
| 08a784db | 9419 | `--shifts --disks --locks` | 3 | **Stopped in round 5** |
| | 9420 | `--disks --loss 0.02` | 6 | 0 |
| | 9421 | `--shifts --bucket` | 3 | 0 |
| **ce2d7ce7** | 9451 | `--shifts --bucket --disks` | `depot-site,lose-many,depot-bucket` | 0 |
| | 9452 | `--shifts --clocks` | `depot-site,evict-unheard` | 0 |
| | 9453 | `--shifts --disks --from` | `upgrade-evict,depot-blackout,rollback` | 0 |
| | 9454 | `--disks` | `empty-two,lose-many,empty-hubs,evict-blackout` | 0 |
| | 9457 | `--caches --locks` | 4 | 0 |
| | 9458 | `--disks` | 4 | 0 |
| | 9459 | `--rough` | 4 | 0 |
| | 9460 | `--shifts` | 1 | 0 |

The records of 9406 and 9451 were each falsified in ten ways, and the judge named the right rule all twenty times. A synced file, a deposited one and a lost laptop's last were each taken from the audits.
One member lacked a file, or had another log. A read gave invented bytes, a lone device's save was called synced, a deleted file came back, a wrap was for an evicted key, and a hub held plaintext.

### Seed 9419: `recover` on a member that is alone

All three hubs lost their disks within half a second, while one member slept through the round. The last to work was evicted, the hubs lost their disks again, in turn, and the sleeper woke alone.
For two minutes `recover` said to switch the other members on, and a save that had been called deposited stayed out. The check never switches them on, so it gave up. Load was not the cause: the device's own saves were deposited at once all that time.

That round was then forced, with a build that logs what `recover` lacks, and a check that wakes the others after 12 s. Neither is in the repository, and the check is as strict as it was.
The seeds were the odd ones from 9501 to 9513 and, after the fix below, from 9521 to 9527. They showed two things.

| Runs | What happened | State |
|---|---|---|
| 9501, 9503, 9509, 9511, 9513 | The first `recover` failed in the same words, which offer `--discard`, and a second or third succeeded with nobody switched on. The lost device's changes alternated with a member's, and each run took one stretch. The check had hidden this by trying again. | Fixed: it admits the members' waiting parcels between its own. `TestOneRecoveryTakesWorkThatAlternatesWithAMembers` fails without that. |
| 9505, 9525 | As in 9419, the headers would not go in. In 9505 they followed something that no listed parcel had, after all hubs had lost their disks. Once the others were on, `recover` succeeded, and the audit found nothing lost. | **Open.** [The promise](../docs/promises.md#deposited) lets a deposit build on what another member has. But it also says that the next device gives a depot back what it has lost, and the author did not. Why is not traced. One guess, only read: `Member.Lacks` leaves out what was synced before a report was forgotten. |

That 9419 too would have ended well is inferred from those two. Its homes are gone.

## Release 0.3.1

These ran on de901cb6, with fresh seeds, none of them twice. `--from` is 0.3.0. No run lost a write that was owed, or left plaintext or a wrap for an evicted key. Of 89 runs, 12 failed.

| Check | Seeds | Flags | Runs | Failed |
|---|---|---|---|---|
| `depot_check.py`: by turns and together, with units and databases | 991001 to 991020 | | 20 | 991001, 991007, 991014 |
| `lockbox-lab outside` | 992001, 992020 | `--shifts --bucket`, one with `--disks` | 2 | |
| | 992005, 992014, 992025, 992026, 992032 | `--shifts`, four with `--disks`, `--caches` or `--locks` | 5 | |
| | 992003, 992004, 992010, 992022, 992024, 992031 | `--from`, five with some of the other flags | 6 | 992022, 992031 |
| | 992007, 992013, 992021, 992023, 992027, 992033 | `--disks`, three with `--caches` or `--locks` | 6 | 992007, 992021, 992033 |
| | 992002, 992008, 992029 | `--caches`, `--locks` or both | 3 | 992002 |
| | 992011, 992015, 992017, 992028, 992030 | None, `--rough` or `--loss 0.02` | 5 | 992028, 992030 |
| Two mounts by turns against a plain directory, with kills, a join, an export and a new circle. Half upgrade from 0.3.0. | 993003 to 993044 | | 42 | 993032 |

The first check had 44,047 acknowledged writes. The second had 35,263 changes, 1,435 deposits, 356,289 reads, 1,656 outages, 132 lost disks and 160 changes of membership.
The third is not in the repository. Two earlier seeds of it are not counted, since it then expected `COMMIT_EDITMSG` to sync.
The record of 991002 was falsified in 15 ways and that of 992001 in two. The judges caught all 17.

### Failures

| Seed | Whose | What happened | State |
|---|---|---|---|
| 992007, 992021, 992031, 992033 | The product's | On a full disk, an append to a file that was open to read and write failed. The unchanged old text was saved all the same, and took the name from a later edit, which became a conflict copy. In 992033 the mount only served the old text after the API had the new. | A regression from 0.3.0, [since fixed](bugs/failed-append-makes-a-version.md). Its script passes, but these seeds were not played again. |
| 991001 | The product's | A device lost its content after an unsynced `put` of a unit. A spare conflict copy had that `put`'s deletion and none of its edits, a state that no device had. The sound side kept the name. | **Open.** A script repeats it, and `verify` passes. 0.3.0 fails that script too. |
| 991014 | The product's | A device deposited saves, handed them to a member that had no hub in reach, and left. A third device's `sync` collected from the depot, and lacked them until later. | **Open.** A script repeats it, on 0.3.0 too. There `status` counts the save, and `recover` takes it. |
| 993032 | The product's | After a kill, `verify` on one device named a marked unit inside another, though its files were right. | **Open.** A script repeats it about one time in two, with no upgrade. The cause is not traced. |
| 992028 | The product's | An undo went on after a member brought more of the thief's changes, and one file did not get its name back. Its bytes were under two of the thief's names. | **Open.** Seven histories by hand did not repeat it. |
| 992022, 992030, and the rest of 992028 | The check's | Files that the thief made, and that came after the undo, stayed. | The manual has them wait for a second command, which the check never gives. `status` was not recorded. |
| 992002, and a part of 992007 | The check's | The judge took an `unfinished` file for invented bytes. They were those of a client's unconfirmed write, just before a kill or a power cut. | The manual allows the file, and [the judge now does](bugs/judge-calls-unfinished-file-invented.md). |
| 991007 | Not known | A program read a file through the mount and overwrote it. The old version, which had been restored and moved, stayed as a conflict copy. | It may be the rule for a second reading. A replay by hand made no copy. |

Four small fixes came after these runs: that append, [an empty file at an export](bugs/export-overwrites-edits.md), and two for [a lost save beside a hub with no depot](bugs/hub-outage-breaks-deposited-commit.md).

Of the project's 545 scripts of earlier bugs, 541 passed on de901cb6. The four that failed are known issues: `git-stash-all-sends-ignored-file`, `unpacking-into-used-directory-sends-ignored`, `sleeping-device-revives-old-names-at-upgrade` and `restored-device-without-udp-serves-old`.

### Not checked

No run checked these:

- Windows, packages, the service, the pages and notices;
- sign-on, the directory, roles, the admin's API and events, fleet policies and the root's rotation;
- personal hubs, proxies, discovery on a LAN, metered links and limits on speed;
- offline allowances, the recovery key, the thinning of history and `restore --at`;
- wrong clocks, a member that lies, upgrades from before 0.3.0, and scale.

## Release 0.4.0

Earlier loads had small files, a depot with room to spare, one release at a time, and no rescue. A model that had written none of the product read the brief and the manual, and added what they lacked.

| Flag | Load |
|---|---|
| `--tight` | A quota of 16 MB and a spare that stays off. Clients save files of up to 21 MB, and all rewrite one of 4 MB. Then a file of 32 to 40 MB crosses by turns. |
| `--rescue` | The last device to work is stolen, and the thief deposits three changes. With every member off and one hub dead, frozen or emptied, a new machine tries a wrong phrase, goes without an approval, may be interrupted, and gets in. With every third seed, all other devices are lost too. |
| `--mixed` | Every other device runs 0.3.1 (1f58a3c9). Before a rescue they are upgraded, since a standby needs that. |

### What is promised

The brief's promises and those of the README but Rescued are judged as [above](#the-promises) and in [the depot's check](depot-outside.md), now under this load too. These rules are new:

| Promise | Page | The run fails if | Falsified by |
|---|---|---|---|
| No large file keeps a small save out. | Depot | 125 kB is not deposited within 30 s, while a file of two quotas waits. | Changing that answer |
| A spare that stays off costs the others nothing. | Depot | Half a quota is not deposited, once the others have caught up. | The same |
| A file of any size crosses, at nearly a quota for each turn. | Depot | It takes more turns than half a quota each would, and one more. | Six more turns |
| Its earlier version stays until all has come. | Depot | A read at the end of a turn gives neither version. | Other bytes |
| While `status` says so, the phrase and an approval let a machine in, with any one hub down. | Promises | Such an attempt fails, and was not interrupted. | Changing that answer |
| Neither does so alone. | Promises | An attempt with a wrong phrase, or with no approval, gets in. | Each of the two |
| A rescue that is run again shows the same code. | Lost laptop | Two codes differ. | Another code |
| The new machine lists the folder, and opens recent files of up to 25 MB. | Lost laptop, depot | It lacks a name or such a file that the lost device had, and that no other had changed. | Dropping a name; dropping a content |
| The lost device's work up to the given time is taken. | Lost laptop | It shows what that device had replaced by then. | Adding a file that had been removed |
| Later changes are not. | Lost laptop | It shows a change of the thief's. | Adding the thief's file |
| What it saves is deposited. | Lost laptop | A small save is not, unless it says that a tight depot is full. | As in the first row |

The twelve falsifications were made in the real record of seed 8113, which passes as it is. Each broke its own rule and no other. One passed at first, rightly: the attempt that it made fail had been marked as interrupted.
`test/judge` has a doctored record for each rule, and for each excuse.

That devices of 0.3.1 sync with these needs no rule of its own. A run now also fails if any daemon's log has a panic.

### Runs

No seed was played twice. The machine's load was between 25 and 510 on 32 cores.

| Product | Seeds | Runs | Failed |
|---|---|---|---|
| 10ed7979 | 8001 to 8012, 8101, 8102 | 14 | 8009, 8010, 8012, 8102 |
| 0b33c947 | 8104 to 8320 | 30 | 8111, 8112, 8201, 8204, 8301, 8303, 8306, 8307, 8310, 8315, 8317 |
| d7052717 | 8321 to 8331 | 10 | 8321, 8324, 8325, 8331 |
| ae070e39 | 8330 to 8355 | 24 | 8335, 8336, 8342, 8344, 8354 |
| b66f31c1 | 8356 to 8360 | 5 | |
| 33d51f3b | 8361 to 8368 | 8 | 8364 |
| 754d7961 | 8370 to 8386 | 17 | 8371, 8384 |

For seed 8113, and from 8308 on, the second row's build also had the fix to `sync` below. The check changed between the runs, as the next table says.

Of these 108 runs, 27 failed. They had 132,779 changes, 9,471 deposits, 1,634,106 reads, 7,522 outages, 439 lost disks, 810 changes of membership, 27 crossings and 43 rescues.
Rounds were tight in 21 runs and had a rescue in 37. There were 28 runs with `--loss`, 22 with `--mixed`, 19 with `--caches`, 17 with `--disks`, 16 with `--locks`, 11 with `--from` and 4 with `--rough`.
None lost a synced write, or left plaintext or a wrap for an evicted key. A run that gets stuck has no audit of its last round, so that says nothing of those rounds.

Not counted are three seeds that were given events for a depot and drew no hubs, so that nothing was played, and two starts of 8101 and 8102 that were interrupted for a mistake in the build.

### After the last fix

Seeds 8401 to 8420 ran on d370684e, three at a time on four busy cores. **Nineteen passed, and 8418 failed.** They had 26,650 changes, 1,373 deposits, 324,988 reads, 1,512 outages, 92 lost disks, 144 changes of membership, 4 crossings and 5 rescues.
Rounds were tight in 3 runs and had a rescue in 4. There were 6 runs with `--shifts`, 5 each with `--loss`, `--mixed` and `--caches`, 4 with `--locks`, and 3 each with `--from` and `--disks`. Seed 8401 had a tight quota, a spare, lost packets, 0.3.1 and a rescue together.

In 8418 the judge reported a lost write. A device restarted with its content erased, and a second later a program saved a new file on its mount. That file stayed on the device as an ignored one, though no rule covers its name, and never reached the others.
Its bytes were whole there at the next three audits and in the device's export, and it had not been called synced. The rules file was among the erased content, and the manual says that every new file is ignored while the rules cannot be read. That cause is inferred, and was not replayed.
The API refused a save as `catching-up` at that moment, which serves the user better. The judge is unchanged, and the record still fails.

### Failures of the product

| Seed | What happened | State |
|---|---|---|
| 8010 | An editor had moved a file aside and made the new one. A `sync` before its first write panicked with that file's lock held, and the mount hung for good. 0.3.1 does not. | Fixed by 4cb2341a. The check had waited half an hour for its clients, and now gives up. |
| 8336, 8342 | A deposited file of 26 MB was lost when a rescue evicted every member, though the hubs had it. `sync` named it in 8336. | Fixed by 40debb5d. A script fails on ae070e39 and passes on 754d7961, and seed 8386 then rescued such a file. |
| 8012, 8201 | After a device had left, `sync` failed on a whole folder. | [Fixed](bugs/sync-failed-for-a-leavers-history.md). The test has caches where the runs had full disks, and the cause in 8012 is inferred. |
| 8310 | Under a full depot, a device heard of a concurrent save whose content it could not get. It gave that save's base, which was older than what it had shown. No edit was lost. | **Open.** Five replays by hand did not repeat it. `stepsBack` looks only between the two versions, and not at the conflict's other side. |
| 8111, 8301, 8310, 8317 | A rescued machine deposited the rescued files again, and its own save found no room. In the first two it said that the depot was full. The others have no such record. | **Open.** It takes a quota that is smaller than the kept files. The check now asks for no room in a tight depot that says it is full. |
| 8364, 8371 | On a rescued machine, `sync` failed for a file that an earlier rescue had lost. On another, `verify` failed once for a file that was whole. | **Open.** It may tell anew of any save that was lost before its time. |
| 8009 | After a rollback, `verify` named a new file of an evicted device's that no member listed. | **Not traced.** A replay by hand and three more runs with such rounds passed. |
| 8384 | `admin locks` said that a device had been unlocked since a time 20 ms or less after its kill. | **Not traced.** A hub that read its last frames late would say so. The error is on the safe side. |

### Failures of the check

Most of these changes relax it, each to what the manual says.

| Seed | What happened | Change |
|---|---|---|
| 8111, 8112, 8301 | It read only the rescued files that were listed as local, as soon as `status` counted none to fetch. The last were not yet. | It reads every file that may have been kept. |
| 8303, 8307 | It waited for that count to end, which it does not while a hub is down. | It waits until the device is quiet. |
| 8354 | That wait was 2 s, while the device had yet to leave a frozen hub. | It is 6 s. |
| 8325, 8335 | After a `sync`, a device lacked a deposit that a third could have collected. A full depot drops such copies. | An excuse, only in a tight round and with a third member on in between. Both records then pass, and that of 8310 still fails. |
| 8336, 8342 | With no member left, the judge asked for the name of a file that is too large to keep. The manual lets that go. | An excuse. It was added before the fix above, and would now hide that fault's return. |
| 8306, 8324 | A thief's files that come after an undo wait for a second command, as in 992022. Neither record has the `status` that would prove it. | It repeats the command wherever `status` asks. |
| 8204 | After three lost disks, `verify` said once that a change was lost. | That is allowed with two lost devices. The second must pass. |
| 8321 | `recover` said that two old versions lacked parts, and the check tried again for ever. | It goes on, and the judge asks for all that was deposited. |
| 8315 | A home that had been restored before the hub policy was listed as unsealed. | It is not expected to be sealed, nor seized. |
| 8331 | A remade share needed the phrase. | It runs `unlock`. |
| 8344 | A save by rename on a cache left a spare copy. The cache had dropped the version, and could not compare it. 0.3.1 does the same. | An excuse, if it stays a copy. |
| 8102 | The shell that had started the check ended, and the frozen daemons were woken and stopped with it. | Start it in a session of its own. |

### Not checked

- A rescue with sites, with an expired approval, for a suspended user, by a thief who has the phrase, or through the page; pinned files and repositories in one; and more kept files than their room holds.
- Parts while hubs fail, since the faults end before the large file crosses. With a standby, a file of up to 25 MB can also cross by way of what is kept for a rescue, so the quota is tightest under `--mixed`.
- That a draft is never called deposited, except as any false word shows when its author is lost.
- Hubs of 0.3.1 beside these, files of over 40 MB, and whatever takes an hour or more, such as the 30 days of a spare.
- `--bucket`, `--clocks` and `--liar`, and all that [the last release's runs](#release-031) left out.
