# The time before a sleep

**Problem.** logind allows 5 s. In them other programs save, the last changes leave, the keys are erased, the hubs are told, and NetworkManager takes the network down. All began at once, and each broke another.
Fakes of logind had hidden that. In an emulated Debian machine, 5 of 7 saves of 2 to 3 MB missed the depot, none of 8 locks was confirmed, and a program that saved at the warning was stopped.

## Keeping the network

| Option | Why not, or why |
|---|---|
| Be quicker than NetworkManager | The address went 0.15 to 1.1 s after the warning. |
| Take a blocking inhibitor while anything is unsent | It refuses the sleep, and a lid overrides it by default. |
| A `pre-down` script that calls each device | Root would have to find every user's homes and sockets. |
| **A `pre-down` script that waits while logind lists an inhibitor of Lockbox's** | Chosen. It knows nothing of homes, runs no program of a user's, and ends at once if the link goes down for another reason. It needs root to install, so an archive's user copies it by hand. |

Only the first was measured. In the guest, 3 MB at 10 Mbit/s kept the link for 2.6 and 2.8 s, where the wire alone needs 2.5 s.
In a third try, with the host's load near 80 on 32 cores, the 4.5 s ran out with the link still up, and the user was told on waking.

## The order

| Share of logind's limit | A device that stays unlocked | One that locks |
|---|---|---|
| From the warning | Saves what is open, and deposits | The same |
| Until the user's other delay inhibitors are gone, or 60% (40% if it locks) | Leaves the mount alone | The same |
| Then | Pauses the mount's programs, and deposits what they saved | Ends waits for content, unmounts, and deposits for a further 40%, until 55% at most |
| Until 90% | | Erases its keys, and then tells the hubs |

- **All programs are spared, and not only an inhibitor's holder.** The holder may be `systemd-inhibit` or a sandbox's proxy, and not the writer. Other users' inhibitors do not count: NetworkManager's waits for ours.
- **The word follows the erasure.** Before, three waits for the network (2, 0.7 and 0.7 s) came first, and a dead network made the lock take 4.2 s. Now the inhibitor is passed through `execve`, and the new image, which has no key, sends the word. That also ends the moment in which a lock was confirmed and the keys were still there. Windows has nothing to pass on, so there the word stays first, within the same deadline.
- **No timer forces the erasure.** That would drop the writes of files that are being saved. Only waits for the network are cut. Slow cores can still use up the 5 s, so the packages [hold the sleep itself](bugs/sleep-outruns-the-erasure.md) until the keys are gone.

## Wrong guesses

- One deadline at 55% seemed to leave enough. But in the guest, on a host with a load near 90, closing, `execve` and erasing take 1.5 to 2 s. A dead network then made the lock take 4.6 and 4.8 s, and once, with a deposit under way and an image being built beside it, the guest slept first. So the network gets 40%, unless programs have used some of that. With a load near 230, a dead network then took 3.7 s, a deposit or a program that saves 4.1 s, and a lock alone 1.6 to 2.4 s.
- The three waits seemed to be all that the network could cost. A test with a reader of an absent file then showed [20 s more](bugs/waiting-reader-holds-up-a-lock.md).
- The first draft let the D-Bus library convert logind's limit. A stand-in that answered with a descriptor gave it a limit of microseconds.
