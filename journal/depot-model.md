# A model of the depot

The depot's first draft had ten faults that a second reader found. So its rules were modelled before the code existed, in `test/model/depot`.
One model has parcels and slips: three devices that never meet, two keepers, two saves, an eviction, a join, and a disk that is lost or restored.
The other has reports: a hub that replays anything in any order, and a signer whose disk is restored.

Besides the promises, every state must pass one test of progress. If any member is awake once, and then any other, the second has all that the first had.

## Rules that the draft lacked, or had wrong

These were suspected while writing the model. Each is now a mutant, and the last column is its shortest failure.

| The draft | The rule | Without it |
|---|---|---|
| What a depot holds need not be deposited again. | A parcel counts only for the members that have a slip, and only while its depositor is live. | The desktop recovers the lost laptop's save. The third device never takes that parcel unasked, and nobody sends it another. |
| A member releases its slip once it has stored or refused the parcel. | Neither a removed device's parcel nor one that follows a missing header is refused. Both wait. | Each member looks at the last work once, and it goes with its last slip. |
| A parcel may expire once two members have stored it. | A removal also erases that device's "stored". | The laptop and the desktop count as two, and the parcel goes with one copy left. |
| A report counts only if it quotes the reader's latest nonce. | What a report lacks is sent again, whatever nonce it quotes. A replay then costs only bytes. | A restored desktop has forgotten the nonce. The laptop believes that it has everything, so it sends nothing, and so no nonce either. Both wait for ever. |
| A report is sent when there is news. | A signer also answers each new nonce. | A report made just before the nonce came is ignored, and the save is never called synced. |
| The reader renews its nonce at each report. | Only at a report from another run. Within one run a counter gives the order. | Nothing wrong, but a second report of the same evening would wait for another day's exchange. This one has no mutant. |

The draft's other rules held, and each has a mutant that fails: erasing slips, the epoch on pushes and between keepers, catching up after a restore, and the nonce itself.

## A wrong guess

The first invariant was the draft's sentence: what fewer than two members have is never dropped. It failed in five steps. The laptop deposits, a third device joins and has no slip,
and the desktop recovers the parcel, which goes with its last slip while only the desktop has it. Keeping it would help nobody, since nobody else can open it.
The desktop deposits it again, and does not call it deposited meanwhile. So the invariant now asks for two members at an expiry, and for one when the last slip goes.

## Bounds

| Scenario | States |
|---|---|
| A lost laptop | 8,166 |
| A newcomer | 11,333 |
| Lost disks | 126,776 |
| Two sites and a lost disk, run once, in 36 s. CI leaves out the lost disk. | 4,262,268 |
| Reports | 621,490 |

The model has one eviction. With two, a lost laptop's last work goes if every member that had a slip is removed before one of them recovers it. It has no chunks, caches or checkpoints, and its hub lies only about reports.
