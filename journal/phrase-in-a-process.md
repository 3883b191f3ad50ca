# A short-lived process holds the phrase

**Problem.** A minute after `invite` or `evict`, an idle device had one to five copies of the owner phrase in its memory. The phrase is all that separates the owner from a thief with an unlocked laptop.
[Clearing buffers had been tried](bugs/phrase-stays-in-memory.md): Go's libraries left the key behind in 15 to 18 runs of 20.

**Options.**

| Design | Why not, or why |
|---|---|
| The command signs | An invite is signed when the newcomer comes, up to ten minutes after `invite` has returned. |
| The command leaves a detached process behind | It needs a socket, a way to detach on each system, and to survive a logout. It would also outlive a lock, which must end every invite. |
| **The device starts the process, and the client seals the phrase to it** | Chosen. Its pipes are its only interface, and it ends with the device. The sealed phrase travels in the field that the plain one used, so the API gained one call and broke none. |

A new phrase is made in that process too, and comes back sealed. The device used to make it, so `lockbox phrase` left the new one in memory.

**The page.** `lockbox ui` read the phrase from a form, and kept it until it was stopped. The browser now seals it to the signer, with its own cryptography. Restarting `ui` after each form would have worked only on Linux, and cut off downloads.

**Freed pages.** The signer, and each command that has had a phrase, ends as [a device locks](locking.md): a new image zeroes the old one from outside. That needs Linux.

**A limit.** Whoever is handed the phrase in the clear has it: a device that a program calls so, or `ui` from a browser with no scripts. Refusing it comes too late, as it has been read by then. A second reading agreed.

## Rival phrases work together

A change of phrase that crosses another, or its device's eviction, leaves no phrase that works. Letting any one of them work would hand the circle to a thief who has that one, and change what stored logs mean.
So there is a new record, which a member signs with the last good phrase and each void successor. Whoever has them all was on both sides. A concurrent change of phrase voids it, or a thief could race two phrases of their own and prove those.

0.2.1 refuses that record, and so every eviction that follows it. These keep it from an old reader:

| Reader | Why it is not old |
|---|---|
| A hub | The record is invalid in an enrolled circle, where an admin can approve a phrase. Personal hubs are new. |
| A known member | The device writes it only if it has met each member on a later release. `contacts` remembers that, so a member that is lost is no obstacle. |
| A newcomer | It is offered a draft that 0.2.1 takes for a later version's. At first it failed only on the log, and left a member that never ran. |
| An unknown member | There is none. With no live phrase, every join outside the log is void. A test checks this on random histories. |

Asking every member for a signature would prove more, but the usual reason to want a phrase is that one is lost.

A second reader found nothing that one phrase gains. The set always has the newest key in the record's past, and a past that leaves out a change makes the record void. Validity depends on that past alone, so holders of one log agree.
A thief with a phrase and a member can write the record past a device of 0.2.1, but could as well evict that device. `TestNoMemberOfAnEarlierReleaseMeetsRivalPhrases` runs a member, a held device and a newcomer of 0.2.1.
The twin and the vectors have the record. In 1,400 fuzzed histories, with records on any parents, the twin agreed, and no owner was made without the newest phrase.
A personal hub passed on the record and a later eviction. It must be adopted again, and `status` says so.

**Left.** With a member that is old and lost, or a phrase that is not the owner's, the way out is still a new circle. A member that is later put back to 0.2.1, home and program, stops at the record. The exhaustive model in `test/model` does not have it.
