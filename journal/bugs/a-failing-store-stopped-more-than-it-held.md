# A failing store stopped more than it held

**Found by** a model testing 0.4.0.

| Script | Symptom | Cause | Test |
|---|---|---|---|
| `bucket-outage-leaves-new-deposits-on-one-hub` | A deposited save was lost with one hub of three. | Passing it on read a directive from the bucket, and one failed read ended the visit. | `TestNewSavesPassAStoreThatFails`, `TestADirectiveThatIsLostDamagesNoParcel` |
| `full-bucket-makes-hub-fill-its-disk` | The hub exited with a full disk. | It copied the bucket's sparse packs into its reserve. | `TestAFullStoreIsNotCopiedIntoTheReserve` |
| `slow-bucket-never-delivers` | A file of 6 MB never came at 2.4 Mbit/s. | A read had a fixed time, and kept nothing. | `TestASlowStoreDelivers` |
| `hung-depot-disk-keeps-its-devices` | Devices stayed with a hub that could read nothing, and nothing said so. | A directory's reads ignored their deadline. | `TestAStoreThatHangsSendsDevicesOnAndShows` |
| `short-range-from-the-bucket-passes-for-damage` | Sound deposits were called lost. | A short reply was taken for the object's end. | `TestARangeThatIsGivenInPartIsAskedForAgain` |

**Fix and cost.** See [what a failing store may cost](../failing-stores.md).
