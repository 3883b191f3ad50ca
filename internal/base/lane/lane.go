// Package lane names the two classes of work that share a device's links and
// disk, so that a save someone is waiting for never queues behind a transfer.
package lane

// A Lane keeps its own work in order, and promises nothing about the other's.
type Lane uint8

const (
	// Urgent carries log records, acknowledgements and small saves.
	Urgent Lane = iota
	// Bulk carries imports, catch-up and the bodies of large files.
	Bulk
	// Count is the number of lanes.
	Count
)
