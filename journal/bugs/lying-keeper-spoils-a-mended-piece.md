# A lying keeper can spoil the piece that another makes

**Found by** the tester of the fixes to hubs, by reading. A script built such a hub, and showed it.

**Cause.** A keeper [makes a missing piece](two-keeper-outages-lock-owner-out.md) from the other two's parts, and cannot check the sum. If one lies, the piece is wrong and counts as sound.
That hub can then refuse an unlock alone, though two honest keepers are up, and `admin restore-shares` does not replace the piece. Nobody learns the share by it.

**Open.** A check needs the device to sign a commitment to its pieces. That changes the ticket's format, and does nothing for the tickets that are already lodged.
Without mending, that keeper would have no piece, and the liar could refuse just the same, until the device or the root key gave it one. So mending stays, and the threat model names the limit.

**Since closed,** by [asking for proof](../hubs-ask-for-proof.md), which says what is left.
