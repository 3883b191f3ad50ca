# A question was renewed before its answers could count

Found by the simulator, in seed 8700002845 at 7d6640fe.

**Symptom.** Four devices met only in pairs. One had lost a save's bytes, and its later changes showed nowhere else until the sixth round.

**Cause.** Its doubt ends once every member has answered, and one that is online must answer afresh. The last carried answer came with such a member. A device asks again at each start if a member holds something that it seeks,
and with a depot in reach it did so at once, a few milliseconds before that member's own answer. So it never had all the answers together, until it won the race by chance.

**Fix.** The question is renewed only once the members that are online have answered. The waiver then comes at the first chance, after 343 s of the schedule where it took 1,349.

**Wrong guess.** That the renewal discards the denials which the waiver needs. Keeping those changed nothing, with the fix or without.

**Test.** `TestAQuestionIsNotRenewedBeforeTheMemberInReachHasAnswered`.
