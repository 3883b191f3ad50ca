// Package envelope seals versions and wraps their keys for a circle.
//
//	header   who wrote it, what it replaces, the hash of the body     → the version's id
//	proof    the author's signature on a batch of ids, and a path to this one
//	body     a commitment to the content key, and the Meta sealed under that key
//	wraps    the content key, once for each recipient of a Table
//
// The id covers everything but the proof and the wraps, so wrapping anew never
// makes a new version. Public-key work is paid once per Table: it holds one
// HPKE encapsulation to each recipient, from which both ends export the key
// that wraps are made under.
package envelope
