# A file named `.go-fuse-epoll-hack` read as empty

**Found by** the tester of situations from the field.

**Symptom.** At the top of the mount it read as empty, and `rm` gave `ERANGE`.

**Cause.** go-fuse answers for that name in the root by itself, to have the kernel's one question about `poll` asked early.

**Fix.** Once that has been asked, a request with this name gets a second id of the root before go-fuse sees it. On macOS go-fuse reads the requests itself, so the name stays reserved there.

**Test.** `TestNameThatGoFuseReservesIsLikeAnyOther`.
