# A cache dropped a copy on a yes that no longer held

**Found by** the simulator, with seeds 900067863 and 900074398 on 52a241d.

**Symptom.** A device dropped a version that nobody else kept.

**Cause.** A yes counted until the question ended, whatever happened meanwhile. In the first seed a partition held up the second yes, and the first peer had by then reported that its copy was gone. That version was history, after a deletion. In the second, the asker slept for a month between the two answers, and both peers lost their disks.

**Fix.** A yes counts only while its peer still reports the copy, and for a minute from the question, by the wall clock as well. With that change alone, both seeds run as before up to the drop, and pass.

**Test.** `TestAYesLapses`.
