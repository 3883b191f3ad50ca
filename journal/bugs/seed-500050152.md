# A deleted conflict copy was back: a fault of the check

**Found by** the simulator: seed 500050152 on e6a4ab9.

**Symptom.** A conflict copy that had been deleted was there at the end.

**Cause.** Another device had meanwhile moved that copy over its file, and a third had edited the file. A rename survives a deletion made apart, so those bytes were rightly a conflict copy again. A change of mode was the file's newest version both times, and the check took that for the deleted version's return.

**Fix.** The excuse for bytes that are back under a touch also takes another device's rename, if that wrote an edit which nothing has replaced. The product is unchanged.

**Test.** A doctored record in `test/sim/excuses_test.go`. The seed passes on its commit with it.
