package upkeep

import "lockbox/internal/rules/content"

// Fetching leaves a twentieth of the disk free, or maxMargin if that is less. A cache leaves
// twice that, since dropping takes time. Fetching history leaves half, or maxHistoryMargin.
const maxMargin, maxHistoryMargin = 1 << 30, 8 << 30

// A Disk is the room that a device has at one moment.
type Disk struct {
	Free, Total int64
	// CacheSize is zero if the device keeps every file.
	CacheSize int64
}

func (d Disk) margin() int64 {
	margin := min(d.Total/20, maxMargin)
	if d.CacheSize > 0 {
		return 2 * margin
	}
	return margin
}

// Spare returns the free bytes beyond the margin.
func (d Disk) Spare() int64 { return d.Free - d.margin() }

// Readable is Spare for readers, who may borrow half of the margin.
func (d Disk) Readable() int64 { return d.Free - d.margin()/2 }

// OwnRoom returns the free space that a cache's fetching leaves for the user's own saves.
func (d Disk) OwnRoom() int64 { return max(0, min(d.CacheSize, d.Total/5)) }

// Fits reports whether so many bytes can be fetched. A cache's spare content counts towards
// its OwnRoom, since a save can push that out.
func (d Disk) Fits(size, cached int64) bool { return size <= d.Spare()-max(0, d.OwnRoom()-cached) }

// FitsRepair is Fits for what a damaged copy lacks, which may take half of what is left of the margin.
func (d Disk) FitsRepair(size int64) bool { return size+content.MaxChunk <= d.Free/2 }

// FitsHistory is Fits for past versions.
func (d Disk) FitsHistory(size int64) bool { return size <= d.Free-min(d.Total/2, maxHistoryMargin) }

// FitsDeposit is Fits for the past versions that a depot keeps for this device. They leave current files a second margin.
func (d Disk) FitsDeposit(size int64) bool { return size <= d.Spare()-d.margin() }
