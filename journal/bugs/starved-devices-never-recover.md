# Devices that were short of CPU never recovered

**Symptom.** 1,400 devices on one core were stopped for 13 s. Two minutes later the core was still full, and few saves were deposited.

**Cause.** Once the run queue was longer than a dial's deadline, each dial was thrown away, and started others.

**Fix.** A device begins no connection while its process waits long for a processor. [The figures](../what-a-hub-costs.md#devices-that-are-short-of-cpu).

**Test.** `TestDevicesThatReturnTogetherOnOneCoreGetThrough`, and for whole devices `TestAllDormantDevicesReturnAtOnce`.
