# A full disk forgot that a member had lost its copy

**Found by** the tester of the core. It has the cause, fix and tests of [kill-forgets-peers-lost-content](kill-forgets-peers-lost-content.md).
