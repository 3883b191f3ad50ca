# A restored root home turned the hub policy off

**Found by** a model testing the hubs. Every hub lost its disk, and the root key's home was restored from before the policy. A newcomer's laptop then opened with no hub, and nobody was told.

**Cause.** Only hubs and admins kept the signed policy, and having none was taken to mean `local`.

**Fix.** A hub that knows of a share never says that there is no policy.
Devices keep the newest notice of the unlock policy and of the fleet policy, and hand them to their keepers when a hub tells of an older one or none. They use a connection of its own, since an older hub ends a session at a message that it does not know.
A locked home, or one of 0.3.0, brings only its ticket. Its keepers then refuse new devices, and `admin refill` and `admin policy` fail with the command to run.

**Cost.** Two small files in a home. A newcomer who comes before any such home starts unguarded, and follows the policy once that is back. Only devices under the hub policy bring the fleet policy back to hubs that have neither.

**Test.** `TestThePolicyOutlastsTheHubsAndTheRootKeysHome`.
