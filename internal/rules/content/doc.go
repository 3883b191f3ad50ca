// Package content turns a file's bytes into a sealed Merkle tree, and back.
//
// The leaves are runs of data, cut where the bytes themselves say, and holes,
// which stand for runs of zeros and take no space. Above them are lists of
// Refs, also cut by content, so an edit changes a leaf and one list on each
// level. The shape of the tree depends only on the bytes and the circle's
// chunk secret, which makes the root's Sum a digest of the file.
//
// How a node is stored has no bearing on that. One that an edit has changed is
// usually a splice: a chunk that names pieces of older chunks, and of one new
// one. bases finds what can be shared, and a plan keeps the pieces few.
//
// Each chunk is compressed where that pays, padded, encrypted under a key of
// its own and named by the hash of its ciphertext, so it can be stored and
// checked by a party that cannot read it.
// docs/formats/content.md gives the bytes.
package content
