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

## Rival phrases are still open

After two changes of phrase made apart, no phrase works. The proposed cure is a record that proves the old phrase and each void successor. Under today's rules no such record is valid, since its signers are not live in its past.
So a device that has not been upgraded would refuse it, and with it every later eviction that cites it. It can be written safely only once every member and keeper is known to take it, and nothing records that yet.
