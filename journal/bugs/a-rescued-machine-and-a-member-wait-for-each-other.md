# A rescued machine and a member waited for each other's word

**Found by** the simulator, in seed 26328012969 of `rescues`.

**Symptom.** No device ever caught up.

**Cause.** The machine's own first saves had lost their content, so it could not send their headers until it was filled and could waive them. It counted as filled only on a sound member's claim. The one such member claimed nothing, since it expected those headers.

**Fix.** A member from before the rescue that has any header of another's is a witness too, once every member has answered. Only those that came in by way of a rescue may be as empty as the machine.

**Cost.** None known.

**Test.** `TestARescuedMachineAndAMemberDoNotWaitForEachOthersWord` in `test/sim`.
