# Giving up a save

This rule has been replaced by [the firm rule](firm.md), under which nobody gives up a save. The record stays for its reasoning.

## The problem

A header can reach a device whose content never does: the laptop that wrote it dies or is evicted in between. Such a version must not
stay for ever, so once every member has said that it lacks the content, one device *gives it up*. At first that meant an ordinary
strike, together with new versions of whatever that one device thought had come before.

At 3cd7860, 57 of 1,053,351 simulated schedules failed. Three fixes, each a further special case of that guess, cleared 22. Of the 35 left,
16 ended without a saved file and 11 served the version before a synced one. Each special case had been right for the seed that
prompted it, so the model was at fault.

## What the 35 turned out to be

The seeds were replayed at 3cd7860, with a trace that gives each version's file, sum and victims, cut down to one file's story. The causes are model-labelled.

| Cause | Seeds | Change |
|---|---|---|
| A device that believed an eviction gave up a save, and the author came back with it. The strike deleted the only copy. | 10206077, 16209085, 17104200 | The strike says that it is no deletion. |
| The guess of what came before missed a version: the second of two victims, a move, or one that had arrived late. | 15700897, 15811955, 16008499 | One walk, below. |
| A rename's content had come with the version that it renamed, and nobody noticed. | 12809010 | Suspects are looked for on the disk before the first round. |
| History expired a version that was not yet durable, though the save over it was lost. | 15602334 | Such a version is kept. |
| A checkpoint removed an old version, and the one that it listed in its place was then lost with both its holders. | 13302202, 14305855, 16405017, 16811297, 17408932, 18510130 | What it would remove is written again. |
| A repair struck again what a checkpoint had removed, which made that look deleted. | 13705444 | It leaves those out. |
| A refilled device got old content first, and a synced edit then waited behind it. | 10 of the 11 `honest` | A refill waits only where its source does. |
| The same, after the packs were erased. | 12407565 | Nothing waits behind content that is gone. |
| A checkpoint covered a deletion, but not the version that it deleted. | 11112043 | That version is struck again. |
| A save was called synced by way of a successor, on a device that a power cut had left without the headers between. | 13302130 | Such a device does not count. |
| A move's own bytes were lost, though its file had others. It counted as unsynced for good. | 17000285 | It is written again with the file's bytes. |
| A rename of lost content counted as proven after a replay. | 16209360 | It is as unproven as its source. |
| A client that waited for a refill was not woken by the deadline. In the simulator, which polls, it showed as a busy loop. | 14402126 | It is woken. |
| The check was wrong: it read the content of a change to another file, or counted a header that a power cut had taken. | 11007417, 15811025, 17007359, 10302089 | The check. |

The first three rows and 16008499 were cleared by the new rule without each trace being read to its end. Seeds move with most changes,
so a seed that passes proves little. The scripted tests in `replica/lost_test.go` and the counts below are the evidence.

## The rule

> A version whose content exists is saved again once all that replaced it is lost.

A version is lost if it has been given up, or if it has no content and all that replaced it is lost in turn. The rule needs two things
that the old model lacked: a flag on the strike, and a list of *all* that replaced a version, where history had kept only the first.

| Option | Why not |
|---|---|
| More cases in the guess | It had five, and the one device that guesses may have only a header of the earlier version. It then had to wait for a peer to go first, and for a bounded time in case that peer saw no cause to act. |
| A strike that withdraws the version without giving it effect | A device on which it had already shown would differ from one on which it waited, until a repair that may never come. |
| Never give up | A file stays unreadable, `sync` never returns, and no checkpoint can be made. |
| Any device that has the content applies the rule | Chosen. Two that do so at once write equal bytes, which merge. The giver still goes first, so that the file never vanishes in the usual case. |

A checkpoint waits until every member has the strike's header, or a member that was away would never learn that it was no deletion.

## Where it errs, it keeps too much

If a checkpoint lists a version that nobody has any more, its name is lost with it. A device cannot tell which of the versions that the
checkpoint removes was its predecessor, so it writes them all again. That can undo a deletion or make a needless conflict copy. It takes the loss
of every copy of a synced version, while a device that was away is half-way through catching up.

## Wrong guesses

- *Skip the versions whose file still has another head.* That head may be the other side of a conflict, and seed 16811297 lost its file again.
- *A refilling device should never wait for content.* An existing test showed the cost: a new laptop could not read a file whose last save had
  died half-sent. The sender knows which case it is, and now says so.
- *A waiting version's late victim may as well be replaced at once.* If the waiting version is then withdrawn, the file is gone on that one device.
  It was put aside as too rare to matter, and was one of the two failures in the next 256,000 schedules.
- *The simulator would have shown a name that is empty while its version waits.* Its excuse for a waiting version let that through. The outside
  check found it, and a second reader found the excuse.

## What a reading found that the simulator had not

The new code had passed all but 2 of 256,000 schedules when someone else read it. They confirmed ten bugs with tests, nine of which are fixed.

| Bug | Why the simulator missed it |
|---|---|
| A second stale device ended the wait for a checkpoint's versions, so all that the checkpoint removed came back. No fault was needed. | It looks for a deleted *version* coming back, and an echo is a new version. |
| A give-up brought back a version that a checkpoint had removed; so did an old give-up after an index was rebuilt. | The same. |
| A kill just after a checkpoint forgot that its versions had yet to come. | It needs the kill within 0.25 s, and the loss of both holders. |
| A given-up save was called synced, since its receipt followed the strike. The waiter now gets an error. | Its check of the disks took any replacing header for a copy. |
| A torn write showed again once its file was deleted. A lost save ended an echo. | The first heals when it is given up, and only the end is judged. |
| A patch to an absent file was given up while both disks lacked the room to complete it. | Its saves are never patches of absent files. |
| An author who rejoined after 30 days dropped the only copy. | A rejoined device is owed nothing. |

Two are left. A lost save over a deleted name lets a conflict copy take that name, which loses nothing. And once a checkpoint has forgotten a
give-up, a device that rejoins cannot tell its half-sent save from one that was synced and later deleted, and does not bring it back.

A second reader then confirmed seven more, and all are fixed. Three were in edits of a file whose content is elsewhere: after a restart such an edit
counted as synced, after a kill it was taken for a torn write, and a rejoin dropped it. Four were in being half-way through a checkpoint. Both are states
that the simulator seldom or never enters.

A third reader confirmed six, all fixed. Renaming or backing up a half-sent file made it count as safe, `restore` chose a given-up save, and three more
lay in edits of absent files. So the readings found 10, 7 and 6, and none has yet found nothing. An edit of an absent file is the next thing to remodel:
no member holds it whole, so it is in no report, and each of giving up, collection, eviction, replay and rejoining has needed its own rule for it.
A report that could say "I have my part of this" would replace those rules, and the simulator should make such edits.

The simulator now also refuses a replaced version that a repair has written again, in the four schedules of five where no synced save has lost all its holders.
That at once found one more: the fall-back on history by name chose a version that a sound save had replaced. It also showed that a device which
joins again, and meets only a stale member, can bring back an old version as a conflict copy. That loses nothing, and is excused.

## Result

| Commit | Schedules | Failed |
|---|---|---|
| 3cd7860, the old model | 1,053,351 | 57 |
| The new rule, with four of the simulator's excuses narrowed | 256,000 | 2: the late victim, and the check's fault after a failed fsync |
| With the first reading's fixes | 287,921 | 0 |
| c5f0fd4, with two more readings' fixes and two new checks | 321,473 | 7: an expired version that was needed, and six that the new checks refused wrongly |
| e5e5b65 | 1,011,781 | 16, below |
| 84d7b62, with their fixes | 376,169 | 1: a given-up save did not return, because its give-up came under a checkpoint. That is fixed since. |

None of the 16 lost a file. Their causes, model-labelled:

| Seeds | Cause | |
|---|---|---|
| 52209799, 55217014 | Nothing woke the giving up once a patch stopped holding it off. | fixed |
| 52514333, 52910636 | A chain that damage had cut back was not pulled again while the link lasted, so a deletion stayed unsynced. | fixed |
| 51303873, 53103274, 53401501, 51209682, 53506883 | A change with no content was called lost, because a later save over it was. | fixed |
| 50912876, 53102735 | A lost carrier fell back on another file's history, as a needless conflict copy. | fixed |
| 50614347, 54505038, 50714197 | The check refused a true "lost" from an emptied device, and a rename that a thief had deleted. | the check |
| 53301923 | A give-up made a needless conflict copy of a version that a rejoined device had carried in. | not traced; the seed has moved |
| 50613592 | A device refilled from one that had lost a synced edit's content and so had it waiting. It served the version before, as its source did. | open |
