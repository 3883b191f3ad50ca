# Of two recoveries at once, one failed

**Found by** a model that played a tenth of the fleet. In 3 of 1,002 circles, `recover` said that changes "need something that neither the depot nor this device has", though each file that it named showed its last version. A second try succeeded.

**Cause.** Another member had recovered the same laptop a moment before. Its note told the second device that the earlier versions were safe, so that let the depot drop them while it was still fetching them.

**Fix.** A replaced version that another member has reported is no failure. It comes from that member, as other history does.

**Test.** `TestRecoveryNeedsNoEarlierVersionThatAnotherMemberHasRecovered`, in `replica`.
