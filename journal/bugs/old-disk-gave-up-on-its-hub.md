# A rolled-back device gave old answers while its hub was still being dialled

**Symptom.** In about one outside run in a hundred, a device restored from an old copy served old content for half a second after it started. Nothing was lost.

**Cause.** Its home was older than the only member in reach, so only a hub could introduce them. Its two preferred hubs were cut off, and the third answered after 0.64 s. The device had stopped waiting at 0.5 s.

**What let it in.** One constant served two waits. Half a second is right before talking to a peer that is already there. It is too short for finding a hub, and then a peer through it.

**Fix and test.** An enrolled device with no member connected waits 2 s for a hub, and half a second more for whom the hub introduces. The price is that its first read after starting with no network takes 2 s. A device that first meets a member within 15 s of starting, and lacks something, goes back to catching up; `TestDeviceReachedLateStillCatchesUpFirst` holds that. No finite wait closes the gap: a hub that is slower still leaves an old disk looking like an offline one.
