# A carrier that was thought lost stayed as a spare copy

**Found by** the simulator, in seed 8200000578 of `stocked` at 578d0561.

**Symptom.** A last rescue lacked a conflict copy that the members showed. It had the same bytes under the file's own name, so nothing was lost.

**Cause.** The members were wrong. A device that joined again had brought a version back, and that carrier was waived for want of its bytes. The original then took effect, and its chore found no carrier that showed. The carrier's bytes came a moment later, and nothing looked again.
The rescued machine met the two in the usual order, and struck the carrier.

**Fix.** An original writes its dot into the index rows of its carriers. A carrier that takes effect again makes that chore due.

**Cost.** One lookup for each carrier that takes effect. A spare copy from before the fix stays until its user deletes it.

**Test.** `TestCarrierGoesThoughItWasThoughtLostWhenItsOriginalCame` in `internal/rules/folder`. The seed passes at 578d0561 with the fix.
