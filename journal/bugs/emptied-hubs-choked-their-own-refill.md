# Emptied hubs choked their own refill, and denied members meanwhile

**Found by** a model testing 0.4.0, with the workload `slow-refill-strands-emptied-devices`: two of three hubs get new disks on a link of 260 ms with 1.2% loss, and 42 emptied devices start.

**Symptom.** Neither hub became ready, and devices waited over a minute for a log.

**Cause.** Each consultation asked for the whole dossier, and dropped an answer that took over 2 s. Once the link lagged that much, every answer was dropped and asked for again, ahead of the refill. The unsure hub also told a device with no log that it was no member, so the device came back to it and never tried the whole one.

**Fix.** A late answer is merged, and its circle is not asked about again until it has come. A hub that is unsure refuses a device that it does not know as one that is refilling does, before anything else, so the device tries its next hub.
Sharing one inquiry among all askers was rejected: an answer to an earlier question may predate an eviction. Queueing them would add a round trip to each waking, whose connections all ask at once.

A first try refused only after the hub's opening `Log`. A device takes that for an attachment, and returned to the same hub.

| Build | Median wait for a log | Waited over 30 s | Emptied hubs ready |
|---|---|---|---|
| 0.4.0's hub | 8.5 s | 16 | neither |
| Late answers merged, and the late refusal | 21.5 s | 0 | at 56 and 70 s |
| Late answers merged, and the refusal at once | 4.8 s | 0 | at 59 and 71 s |

Each is one run, on a machine with a load of over 100.

**Test.** `TestAnUnsureHubDeniesNoDeviceThatItDoesNotKnow`, `TestALateAnswerIsMerged`, and that workload.
