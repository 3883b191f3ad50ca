# A home that was put back forgot its undo

**Found by** a model testing 0.4.0.

**Symptom.** A thief's changes were undone, and the home was then put back from a backup. Later changes by the thief were applied, and stayed.

**Cause.** An open undo was known only from a file in that home.

**Fix.** The strike that ends an undo already names the device and the time. A device that gets its own such strike from a peer opens the undo again, if it was made after the eviction. The undo of an evicted device now writes that strike even if it has found nothing yet.
The file also keeps a device's undos of itself, so that one which was taken back stays ended.

**Left.** An undo that ran before the eviction, and found nothing new when it ran again after it, has only the earlier strike, and is not opened again.

**Test.** `TestAHomeThatIsPutBackGoesOnWithItsUndo`.
