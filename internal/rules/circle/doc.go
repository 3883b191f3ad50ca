// Package circle decides which devices belong to one person.
//
// The signed records of a Log cite their parents by hash. Its membership depends
// on the set of records alone: not on their order of arrival, nor on a clock.
//
//   - A grant (found, join, phrase) gives a device key or an owner key its rights.
//   - A revocation (leave, evict, phrase) takes them away, and is never undone.
//   - A record is valid if its signers were live in its own causal past.
//   - A grant is void if a concurrent evict or phrase record revokes the
//     member or owner key that signed it, or if that key stood on void grants only.
//   - A key is live if a grant of it is not void and follows all its revocations.
//   - A live device key is a member, unless all its grants say that it is a standby.
//
// The package does no I/O. docs/formats/log.md specifies the bytes.
package circle
