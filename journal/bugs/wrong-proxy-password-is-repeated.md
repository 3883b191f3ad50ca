# A wrong proxy password was sent 24 times, or without end

**Found by** a model testing 0.4.0.

**Symptom.** After a change of password, one relayed save sent the old one 24 times at once. Debian's tinyproxy was sent a wrong one 90 times a minute. Sign-on could not use a setting such as `CORP\ann`, which devices could.

**Cause.** An accepted password was trusted for good. Only 407 counted as a refusal, and tinyproxy says 401. HTTP clients kept Go's own reading of `HTTPS_PROXY`.

**Fix.** A yes lasts one second. After that two callers try first, and not one, since one may be waiting for a hub that is down. 401 is a refusal, and any 2xx a yes. Sign-on and buckets use the devices' reader.

**Cost.** A burst through a proxy with a password waits for one more round trip.

**Test.** `TestAPasswordThatHasBeenChangedIsNotTriedByAWholeBurst`, `TestAWebClientDoesNotRepeatARefusedPassword`.
