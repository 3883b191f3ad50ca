// Package causal is the log of headers that a circle's files are made from. It
// does no I/O, and knows nothing of names or content.
//
// A header says who wrote a version and which versions it replaces. A run of a
// device writes its headers on a few chains, each header naming the one before by
// hash. A header's chain and number are its dot. A frontier is the set of dots
// that a device has, so "I have all that you have" is a comparison of two sets.
//
// A checkpoint is a frontier, and the dots in it that nothing in it replaces.
// The other headers that it covers can then be forgotten.
//
// Invariants, which Log.Check tests:
//
//   - A chain's dots in the frontier are 1 to its tip, with no gap.
//   - The frontier includes what every checkpoint covers.
//   - A dot is dead if any checkpoint covers it without listing it.
package causal
