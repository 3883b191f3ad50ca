# Emptying hubs in turn locked older backups

**Symptom.** Found by a model testing the operator's tools of 0.3.0. A backup from before a device's last renewal of keys stopped opening.

**Cause.** Mending made only the newest generation.

**Fix.** It also asks for each displaced generation that both others have, and stores them all in one write. Each has its own mask, since that depends on the ticket.

**Test.** `TestHubsCanBeEmptiedAsSoonAsEachIsHealthy`.

**Left.** A call that fails part-way ends the list. `admin restore-shares` makes the rest.
