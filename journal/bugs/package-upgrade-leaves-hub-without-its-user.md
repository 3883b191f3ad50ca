# Upgrading the package left a hub without its user

**Found by** a model testing access to one's data in 0.3.0.

**Symptom.** Over a running hub of 0.2.1 the package made no `lockbox-hub`, which the new unit needs.

**Cause.** The old unit's dynamic user had that name, so `systemd-sysusers` made none.

**Fix.** The script stops the hub, makes the user, and starts it. It also starts one that had failed, as after the upgrade to 0.3.0. No real systemd has run this.

**Test.** `TestTheHubsUserIsMadeWhileTheHubIsStopped`.
