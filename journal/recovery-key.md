# A recovery key is the sealing key, written out

**Problem.** On a desktop, `init` seals the home with a random secret in the keyring, and told the user to write down only the owner phrase. Someone who did that, copied the home off site and then lost every machine had a backup that nothing opened.

**Options.**

| Design | Why not, or why |
|---|---|
| Let the owner phrase open a home | The phrase is typed on other machines for every invite, and can be changed. A thief with the phrase and any old disk would read files. Each change of phrase would have to reach every backup. |
| A second random key, with a second sealed copy of the device's keys | The keys file changes at each join and renewal, so there would be two files to keep in step. Copies made before the first `recovery-key` would not open. |
| Print the keyring's secret | It does nothing for a forgotten passphrase, and `service install` replaces it. |
| **Print the key that the secret gives** | Chosen. Nothing is stored, and it opens copies that were made earlier, even by 0.2.1. It is worth exactly what the local secret is worth, so it cannot weaken the hub policy, under which the command refuses. |

**The trap.** `service install` moves a home from its passphrase to the keyring, which changes the sealing key, and would have silently voided a printed key.
My first idea was to put the old key itself in the keyring. Then the keyring would still open the home after `service uninstall`.
Instead the move leaves the new key sealed under the old one, in `identity/recovery`, and the recovery key is always the home's first.

**Cost.** The key cannot be revoked, short of joining again with a new home. Neither can a passphrase that has sealed a backup.

## A home remembers its secrets

"It opens copies that were made earlier, even by 0.2.1" was wrong for a home that 0.2.1 had moved: those copies have no `identity/recovery`.

| Design | Why not, or why |
|---|---|
| Print the keyring's key in such a home | It opens no copy from before the move. To open those from after `uninstall`, the keyring would have to go on opening the home. |
| Print two keys | The API and the page have one field, and the user would have to know which to type. |
| Always print every key as one text | It would grow by 51 letters, and change, at each `install`. |
| **Add only the keys that were in use before the file had them** | Chosen. Most homes keep the key that they have. The order in the file says which those are, and 0.3.0's files read rightly by that rule. |

## Nothing is made elsewhere until the home can be sealed

The secret used to be chosen at the first write of the keys. Under the hub policy that comes after the hubs have the circle, or the sponsor has signed the join.
So 64 tries of `init` with nobody logged in made 64 members, and shut the user out. Now `init` and `join` first seal and write a trial file, which settles the secret and tries the disk.
A network that fails between the founding and the deposit of the share can still leave a circle that never ran.
