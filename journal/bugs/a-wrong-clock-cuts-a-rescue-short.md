# A wrong clock cut a rescue short

**Found by** a model testing 0.4.0, with two scripts.

**Symptom.** A rescue exited 0 without the lost laptop's last work, though its user had said `now`. Either the new machine's clock was behind, or a hub's had once been ahead.

**Cause.** `now` and `3h` were reckoned by the new machine's clock, and compared with the keepers' dates. Those are ordering numbers too: a parcel is dated after its base, so one date in the future is inherited by the rest of its series.

**Fix.** `now` is no time, and only the eviction ends the device's work. Any other span is reckoned by the middle clock of the keepers, which the machine asks for with a new hello.
A date that the keepers have yet to reach gives way to the author's. Whenever something was passed over, the rescue says so, and how to get it.

The approval's date was the first idea for the keepers' time, and needs no message. But on a second run it can be a day old, so it cannot correct a clock that is nine hours fast. It remains the bound with hubs of 0.4.0.

**Cost.** One more connection to each keeper. A time in the future is refused after the approval, and no longer before it. A thief who sets the laptop's clock back gets his work taken if a hub's clock has also been ahead.

**Test.** `TestAMachineWithAWrongClockGoesByTheKeepers` in `internal/shell/device`, and `TestACutGoesByTheAuthorsDateOnlyIfTheKeepersHasYetToCome` in `internal/rules/inventory`.
