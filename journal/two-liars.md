# A restore that two liars took

## The problem

Seed 9500005493 failed `kept`. A cache restored a file, met the others and dropped it, and in the end no member had it.

The first guess was that the restore had gone as history, along with the old version that has the same bytes. That was wrong: both went through the fence.
Two of the four devices were thieves that claim to hold everything, and they gave both yeses. The fourth, an honest cache, did not fetch what two others were said to have.
The trace showed neither questions nor answers, so the drop looked unexplained. With either thief made honest from that meeting on, the schedule passes.

So the file is lost, and that is [a stated limit](../docs/threat-model.md#what-a-stolen-member-can-leave-behind): two liars can leave a file with no copy.

## Why the simulator did not see that

It judged a drop by the bytes on the other disks. The honest cache had once had those bytes, as the old version, and had let them go as history.
The end was therefore taken for a holder's letting go of a file, which nothing excuses.

## Options

| Option | Verdict |
|---|---|
| Ask for proof that the bytes are held | A thief can fetch them, prove it, and destroy them. |
| Three yeses | Three liars do the same, and a circle of three could have no cache. |
| Keep an own save until another member has fetched it | A thief can fetch it. |
| Have only one liar in a schedule | It would end the checks of all else that two can do. |
| **Have the simulator record who said yes** | Chosen. The product is unchanged. |

The excuse "dropped, and both other copies lost" now also covers a save whose own version was dropped by its last honest holder, with yeses from thieves alone.
That is wider than before. Three doctored records hold it: one honest yes, one honest holder, or a drop of another version with the same bytes each fails.
In return every drop of a current file by an honest device must have had two yeses on the wire, which was not checked. The trace shows questions, answers and who said yes.

## A second reading

A model that did not write the change accepts it, with one tightening. The old excuse already covered a current file that was dropped on two false yeses, and the threat model states that limit.
The new one adds only the case in which an honest disk has the same bytes as history, and the check for two yeses is stricter than before.
But its mark outlived its reason: had an honest device fetched the version again, and then lost it, that too would have been excused. Holding it again now clears the mark. The seed still passes.
