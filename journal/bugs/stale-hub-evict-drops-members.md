# An eviction through a restored hub holds devices that the target admitted

**Found by** the tester of hubs. The only hub was restored from before the laptop admitted a desktop and a phone. The laptop was evicted while all were off, and the other two came back held.

**Cause.** The eviction cites the log that the hub has. A join that it does not cite is void if its sponsor is the target.

**Fixed for a name,** which is now refused: see [restored-hub-evicts-the-earlier-laptop](restored-hub-evicts-the-earlier-laptop.md), and its test. By id the preview warns of this, and goes on.

**Open for an id.** The script shows it. Nothing that the admin can reach knows of those joins, and a thief's have the same form. Devices of 0.2.0
compute the same rule. Refusing or delaying the eviction would leave a stolen laptop a member for as long as the owner's other devices are off, and for good if there are none. A held device keeps its files.
