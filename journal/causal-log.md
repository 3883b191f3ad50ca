# Files as a causally closed log

## The problem

Of the 83 pages in [`bugs/`](bugs) at the first release, 39 came from one choice (model-labelled): a version took effect when its
content was on this disk. Causality and presence were one thing, so damage or a slow transfer changed what replaced what. Each
version carried flags that up to 17 files read, and "I have everything" was inferred from timers. The membership log, which is
causally closed, had given no wrong result.

## What was built

Headers sit on hash-linked chains, and one is admitted only after those that it names. All else is sets of dots: the frontier, the
shown, past and waiting versions, and each member's content. Dots on a chain are consecutive, so a million imported files are about a
thousand spans. "Who has a copy", "what is unsynced" and "what does the peer lack" became three set operations in place of three
protocols. The range summaries, offers, holders file and per-version flags of [the first design](catching-up.md) were deleted.

| Choice | Options | Why |
|---|---|---|
| Chains for a run | One; one for each kind of writer | With one, a save would wait for every header of the import before it. There are three: prompt, ordered and bulk. Bulk chains end at 1,024, which bounds what a save that replaces an imported file must take along. |
| Naming a replaced version | Its id; its dot; both in part | A dot is short, but a thief could name a dot that is not yet written. A ref adds 8 bytes of the id, which nobody knows beforehand. |
| Deletions | A version for each name; a strike | A strike has no body and no wraps, takes 512 victims, and is gone after a checkpoint. The first design kept a tombstone for every name for ever. |
| A fork | Keep both branches; close the chain | With branches a dot no longer names one version, and every set would need hashes. A fork needs a running machine to be cloned, so the rare case pays: the chain closes, and each side writes its branch again. |
| A header damaged on its only holder | Let chains have holes; write again | A hole would break "the frontier is all that I have". The index still knows what the later versions say, so the chain is cut back and they are written again. |
| Disk work | Requests and events, as in etcd's raft; jobs | The jobs of the first design were kept. They let go of the lock around I/O, and the simulator runs other work at each disk call, so it interleaves commits, rewraps and collection without every read becoming a callback. This was not built both ways. |

The first, fourth and fifth rows share one repair, *writing again*, and so does [a false checkpoint](checkpoints.md). It makes
ordinary versions, so no other device needs a rule.

## When a header outruns its content

| Rule | Fails because |
|---|---|
| Show it at once | A laptop that dies in mid-send leaves every other device with a file that nobody can read. |
| Wait for the content | A new device lists nothing until it has everything, and files on demand cannot work. |
| Wait only if it would hide content that is here, and it is not known to be synced | Chosen. |

A waiting version whose content is nowhere would wait for good. So once every member has twice said that it lacks the
content, the version is [given up](giving-up.md) and what it replaced is saved again. That needs every member to answer: a laptop in a drawer delays it.

## What was not done

The open questions were not modelled in the abstract first. They were settled on paper, and then in the simulator against the real
code. That found the faults below late, and some of them a small model would have shown sooner.

## Wrong guesses, and what found them

| Symptom | Cause | Found by |
|---|---|---|
| Files swapped their names or vanished, rarely | On a false positive of its Bloom filter, the table returned the next row's value. It had looked like several different bugs of the model. | A test of the table against a map |
| A clone's save was called synced | Equal digests of content were trusted where the tips differed, so the other branch's dot counted as a copy. | A test of forks |
| A save was called saved, and a power cut lost it | A peer's version had replaced it, and that one's header was durable, though neither content was. | Simulator |
| A saved file was replaced by one with no content | A rename over it reused the content of a temporary file, and was stored as "takes effect without content". A power cut kept the rename and tore the content. | Simulator |
| Two devices showed different folders for good | Versions after a torn write were treated as damage and took effect on one device. Without a mark they are now ignored. | Simulator |
| A refilled device hid its own files after a restart | Its own header with no content looked like a torn write, though a peer had sent it. Stored envelopes now say where they came from. | Simulator |
| Torn writes took effect | A collection had removed a pack since the index was saved, which looked like an erased store. | Simulator |
| A healthy chain was cut back | A rewrite dropped the body of an expired version, and a crash brought back the index from before it expired. | Simulator |
| An emptied device said that a synced file did not exist | A member had reported the header and left, and a staler member then vouched for the store. | Tests ported from the first design |
| A refilling device denied a file that a checkpoint listed | It had asked a peer that was itself refilling, and never asked again once that peer was whole. | 255,000 schedules |
| A synced file went into history when a lost save over it was given up | The device that struck the lost save had only a header of the one before, or stopped at an earlier save that was lost too. | The same |
| A thief's back-dated new file survived an undo | New files had been excused, since an import can be overtaken by a later save. They are now excused for a day. | An old end-to-end test |
| A deleted conflict copy came back | Its rename was left standing. When the other side was deleted elsewhere, the file had no edit, and the rename's bytes counted. | Simulator |
| The twin missed a version | The check was wrong. A checkpoint listed a version whose only holders were then evicted or emptied, so no survivor had ever had it. | Simulator |
| A device had a file, and neither reported nor fetched it | A stranded version's header was admitted during the commit of its content. That commit could not report it, and left it to no other. | Simulator |
| A directory had its name on one device, and was `lost-` on another | Only one device knew the name of the deleted directory. Its disk was full as it wrote the directory again, and the chore was taken as done. | Simulator |
| A file that nobody had stayed listed, in place of a good one | It had been renamed before its content came. The rename counted as proven, so it was not given up with the save. | Simulator |

Most of these are about what a replay may conclude from a disk after a crash. That is the part of the new design to distrust.

## A million schedules

At 49a3c8d, 26 of 234,000 schedules failed, and at 3cd7860, 57 of 1,053,351. Most of those lay in one place, and [its model was changed](giving-up.md).
