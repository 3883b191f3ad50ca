# A rename was called deposited, and its bytes left the depot

**Symptom.** Seed 4100059986 of the simulator, on 62e6665c: "rename is gone". It looked as if the file's author had deleted it after a power cut. That was a wrong guess: the two strikes in the trace are waivers, written once no copy was left.

**Cause.** The author's parcel left during its fsync, which the cut undid. The second device collected the file and renamed it. It counted the parcel as waiting for the author, who has a slip for it, and so called the rename deposited.
But a depot keeps no parcel for its depositor, and dropped it at the collector's release. The collector's disk was then erased.

**Fix.** A parcel counts for its depositor only as that one's word that it has the goods: from its receipt, if the parcel is early, until the label is in its report. That also covers a depositor that has been put back from a backup, and has said so.
The collector deposits the file again. One that is not yet filled, as in this seed, deposits only its own work, so its rename is called no more than saved.

**Test.** `TestASaveDoesNotRestOnAParcelThatItsDepositorHasLost`.

**Not taken.** If a parcel never counted for its depositor, each would be deposited again in the 100 ms before its label is heard. A depot could keep an early parcel until its depositor's receipt, but it cannot read which are early.
