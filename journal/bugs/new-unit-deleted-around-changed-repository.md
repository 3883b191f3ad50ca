# Deleting a new unit breaks a changed repository inside it

**Found** by a model, in schedule 1366 of `TestMarkersAndMovesAmongPartitions`, and then on real processes.

**Symptom.** One device marks `p` as a unit and deletes it, while another changes `p/.git`. Only the changed files are left of the repository.

**Cause.** The deletion has the stamp of `p`, so the repository sees no fork. Only the basis of `p` keeps the two apart, and the deletion struck that too.

**Open.** `verify` names the repository on the deleter, in some orders of arrival, and not on the other device.

| Tried | Outcome |
|---|---|
| The chore that strikes a spent basis spares it if a unit was inside. | No change, since `rm` takes it as well. |
| `rm` spares it too. | The whole side was kept in 50 scenes, and 600 schedules passed. But after a plain `rm -r p` and `restore p`, two of three real devices lacked a file of the repository. That is worse, so it was not kept. |
