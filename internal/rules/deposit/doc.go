// Package deposit has a member's decisions about a depot: what the depot holds and for whom, what
// the members that are away lack, and how far their word in a parcel is believed. It also encodes
// what a parcel has under its seal. Package parcel has the seal, and package depot the hub's side.
//
// It does no I/O and reads no clock. docs/formats/parcel.md has the bytes.
package deposit
