# The pages offered what would be refused, and showed raw errors

| Symptom | Cause | Now |
|---|---|---|
| Unpin on a file of a pinned directory ended in "invalid argument". | A listing said that an entry is pinned, and not by whose pin. | It has `pinned_above`, and the row has no button. Errors lose the system's word and a chunk's id. |
| "Use the copy", for a file against a directory, asked for a rename that the page cannot make. | The row did not know what has the name. | It offers Keep both. |
| Keep both left the copy of a repository at the top of the folder in its working tree. | No place in the folder is outside that tree. | The row says to move it out, and has no button. |
| "1 ignored file" joined the verdict after each commit. | A unit's scratch is kept with the ignored files, whose count is one number in the index. | `status` and `sync` look at up to 512 of those entries, and take the scratch off. An eviction's warning still counts it. |
| A laptop that had saved with no network looked safer in the console than one that had deposited everything. | Only counts were shown, and it had sent none. | Each member that is offline says since when its work is uncounted. |
| A helpdesk's "Evict it" only filed a request, and taking that back read "refused". | | The buttons are "Ask a second admin" and "Withdraw", and the header has the role. The JSON keeps `refused`, and adds `withdrawn`. |
| An enrolled person with no device was not found. | The search asked only for circles. | It adds the register's enrolments. |
| A revoked admin was told that the page would come back. | Each error was taken for a passing one. | The page says so, and stops. |
| With one hub of three up, approval was offered. | Only the act counted the hubs. | The page counts them too. |

**Tests.** `ui_offers_test.go` and `console_offers_test.go` in `front/web`, in Chromium.
