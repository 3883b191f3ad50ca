# Starting an old copy of a home locks the real one out

**Found by** the tester of the operator's tools. **Not fixed.**

**Cause.** The copy renews its keys, and the hub's `deposit` overwrites the home's only ticket and piece.

**Design, untried.** Keep the displaced ticket and piece until a depositor shows that it held that share, and let `restore-shares` use them. That must not bring back a share that a renewal meant to end, and it adds to the vault's format.
