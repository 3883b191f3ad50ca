# A refill skipped the pieces that backups need

**Found by** a model testing 0.4.0, with `refilled-hubs-lose-the-shares-of-backups`.

**Symptom.** Under the hub policy, a backup from before a renewal no longer unlocked once hubs had been emptied in turn while the device ran.

**Cause.** The device gave an emptied hub its present piece before the other keepers did. The hub then had nothing to mend, and never asked for the earlier ones.

**Fix.** A hub with a new disk also mends each share that has been renewed and has no earlier piece, and is not healthy until both keepers have answered.

**Left.** With only two hubs, each holds whole shares, which are sent and never asked for. There the device can still be quicker.

**Test.** `TestAnEmptiedKeeperGetsEarlierPiecesThoughTheMemberIsQuicker`.
