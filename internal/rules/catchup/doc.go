// Package catchup decides what a device lacks, and so which answers it can give. A start, status,
// sync, verify and export all take their verdicts from its Machine.
//
// A device has up to five questions open. Each ends on evidence, and none needs two members in reach
// at once:
//
//	Question                    Opens when                      Ends when
//	starting (start.go)         a run begins                    the peers in reach have nothing more
//	unfilled (headers.go)       the store lacks what it had     one member vouches, or all have answered
//	partial (review.go)         a checkpoint is ahead of it     members vouch for each version, or all have answered
//	in doubt (doubt.go)         a lost disk may hide a save     the save shows, or all have answered
//	maybe lost (loss.go)        a save has no known copy        each member that could have it has denied it
//
// Members that are never met answer by way of the others, or of a depot (question.go).
// What must outlast a run is the Memory, which the store's root record holds.
//
// The package has no clock, disk or peer. It is shown the Holdings, which it does not change, and
// returns what is Due.
package catchup
