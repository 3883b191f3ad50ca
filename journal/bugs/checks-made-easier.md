# Tests that had been made easier, or never ran

**Found by** the reviewer of the checks.

| What was wrong | Now |
|---|---|
| CI skipped five tests of upgrades, which need the old programs. | `.ci/run` builds both releases, and names them in the environment. The slowest of the five took two minutes under `-race` on a crowded machine, beside the others. |
| `TestAnOldDeviceHearsOfEvictionsFromANewHub` evicted before the old device had dialled the restarted hub, and failed each time. | It waits for that connection. It still wants the device to have heard as `--wait` returns. |
| Since 95de33f the lab raced no join against an eviction, and lost no two disks of one circle. | `TestSmokeWithRaces` plays `smoke.json` again, and every check must hold. It does not count refused operations, or saves that never become readable: with two disks lost, those go by the pace. |
| Since 22a703c the outside check never restored a damaged backup. | It does, and records that loss as damage too. `TestADamagedBackupIsMended` plays it. The product passed. |
| Two tests of the terminal failed under `nohup`, since their device inherited an ignored SIGHUP. | They start it with the signal's default action. Resetting it for every test would let a closed terminal end a run under `nohup`. |
