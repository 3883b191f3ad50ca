# Making a file failed when another device took the name

**Symptom.** `open` with `O_CREAT` gave "stale file handle" while another device kept making and removing
the same name. And if a directory of that name arrived while the new file was open, `close` failed with
"is a directory" and the bytes were dropped. The first came from a stress test, the second from reading
the code around it.

**Cause.** `CREATE` answered `ESTALE` if the name had appeared since the kernel's lookup, and the kernel
retries only once. A new file's save said that it had seen nothing, and the folder saves beside a
directory only for a writer that had a file open.

**What let it in.** The conflict tests all began from a file that both devices already had.

**Fix.** A name that appears after the lookup is treated as having come just after the creation, so both
survive. A new file is saved as if its writer had opened an empty one.

**Tests.** `TestCreateWhileTheNameComesAndGoes` and `TestDirectoryArrivesWhileAFileIsMade` in
`internal/mount`.
