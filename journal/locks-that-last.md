# A lock outlasts its process

**Problem.** Three bugs had one end: the locked process died, its service manager started another, and the keyring opened the home. Mending each trigger would leave the next crash. But a user's own `up`, and a new login, should unlock as before.

| Where to record it | Why not, or why |
|---|---|
| An exit status that the manager does not restart | It covers no kill, upgrade or waiting service. |
| A file in the home | A full XFS makes none, backups would carry it, and nothing there says that a login has ended. |
| **A file in `XDG_RUNTIME_DIR`** | Chosen. It is in memory, and goes with the last session. On Windows the supervisor deletes it at each login. On macOS it is in the user's temporary directory, which the system may clear after some days. That was only compiled. |

| How to know a manager's start | Why not, or why |
|---|---|
| A flag in the unit | Units that are installed already lack it, and an upgrade is one of the triggers. |
| No terminal | Scripts start devices too. |
| **The arguments are the installed service's, or `SYSTEMD_EXEC_PID` is this process** | Chosen. A user who types exactly those gets a locked device, which says so. |

**Cost.** `systemctl --user restart lockbox` no longer unlocks.
