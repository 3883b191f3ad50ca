# A device that wakes starts again

## The problem

A start waits for the members and the depot before it answers. A waking did not, since the process had never stopped.
With 1,500 missed saves at 20 Mbit/s, a woken laptop opened last week's document for 1.7 s, and for 6.1 s if its network came 3 s late.
That is how every morning begins. A save made from the old text was kept as a conflict, so nothing was lost, but the answer was wrong.

## The rule

A waking runs the ordinary start. Readers wait until a member or a depot has brought its headers, or for ten seconds if nothing answers.

| Question | Answer | Why |
|---|---|---|
| Who notices the sleep? | The replica, by a pulse that the shell gives every 4 s | Most sleeps are not announced. A program's call can run before the shell's timer, which stands still during a suspend. |
| How long a gap? | 8 s | The leave to talk runs out then, so the sessions end anyway. The mesh's 12 s would leave a gap in which they end and nobody waits. |
| When does the start count from? | The first answer of a member, a hub or a depot, however late | Its waits of 0.9 to 3.5 s are for dials, and mean nothing while there is no network. |
| And a network that takes over ten seconds? | Readers get what is here. A new address makes them wait for its dials, 2 s at most, and the first answer for the whole start. | |

## What was tried

**The start as it was.** The first version only began a start again. Offline it waited 2.0 s, and with a hub 0.08 s. But a network that is coming up refuses at once,
so the dials settled, and a device whose Wi-Fi took 3 s served the old file. A real guest's link took 2 s.

**Ending the wait at a new address.** Not built. An address is no network: a link-local one comes seconds before the lease, and a container's bridge with none.

**Taking any member's word.** A start did not wait for the depot once it had met a member, since that one "has collected too". The simulator's scene wakes two devices at once, and they
vouched for each other's old folder. Now only a member that claims to be up to date spares the wait. This was as wrong for two devices that start together after a power cut.

**A wrong guess.** Six of the scene's first 3,000 schedules still failed, and I looked for another hole. The simulator's shell was reporting as settled a round of dials from before the network came. The real one cannot.

## Cost

| After a waking | The first read waits |
|---|---|
| A member or a depot answers | as at a start |
| A hub answers, with no depot and no member | 1.5 s more |
| Nothing answers, as in a circle with no hub whose other device is off | 10 s |

A write through the API goes ahead after 2 s. The kernel may answer a `stat` from its cache meanwhile, but no `open`, listing or new name.

## A restored home

A backup may be older than the only member in reach, so the device can only be dialled. Without UDP that takes up to 30 s. A home that finds itself to be a copy now waits 33 s,
unless a hub or a member answers. This was built once before and undone for its cost, which falls on one start of a home that really is offline.
A wrong answer is worse. A disk that is rolled back whole does not know that it is old, and still waits 3.5 s. So does a second start of the restored home.
I tried leaving the home a copy until the wait was over, but each run of a copy begins a new line in its units, so the first run has to end that at once.
