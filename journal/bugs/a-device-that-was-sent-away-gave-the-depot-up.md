# A device that was sent away gave the depot up

**Found by** a model that read the hubs' new shedding. No release has it.

**Symptom.** A swamped keeper sends a device to the others, once in 30 s, with the refusal that also means "not caught up". If the device cannot reach those, or each sends it on, one round of the keepers had failed.
`recover` then said that the depots were shut, and a start answered from its old folder, though the first keeper would have served it at the next try.

**Fix.** The first round that meets that refusal is made again, before the device counts the depot as out of reach.

**Cost.** One more round where the depots really are shut.

**Test.** `TestADeviceThatIsSentAwayAsksAgainBeforeItGivesTheDepotUp`, in `shell/device`. Without the fix it failed in 3 runs of 8.
