package paths

import (
	"time"

	"lockbox/internal/rules/fec"
)

// shard is what a datagram carries of a block.
const shard = payload - 20

// save sends size bytes as package fec would, and returns how long the answer took.
func (f *flow) save(size int) time.Duration {
	const patience, perBlock = time.Minute, 64
	began, answered := f.now, false
	shards := (size + shard - 1) / shard
	blocks := (shards + perBlock - 1) / perBlock
	waiting := blocks
	for i := range blocks {
		f.sendBlock((shards+i)/blocks, size/shards+packetSize-shard, func() {
			if waiting--; waiting == 0 {
				f.back(true, func() { answered = true })
			}
		})
	}
	f.control.Press(f.now, size)
	f.send()
	f.runUntil(patience, func() bool { return answered })
	return f.now - began
}

func (f *flow) sendBlock(shards, size int, whole func()) {
	lacks := shards
	arrive := func() {
		if lacks--; lacks == 0 {
			whole()
		}
	}
	queue := func(to *[]*load, count int, reliable bool) {
		for range count {
			*to = append(*to, &load{size: size, reliable: reliable, arrive: arrive})
		}
	}
	repair := fec.Repair(shards, f.control.Loss())
	if repair == 0 {
		queue(&f.stream, shards, true)
		return
	}
	queue(&f.datagrams, shards+repair, false)
	// The notice that the block was sent brings a request for what it still lacks.
	f.datagrams = append(f.datagrams, &load{size: 50, reliable: true, arrive: func() {
		f.at(f.now+max(f.smoothed/16, 4*ms), func() {
			if count := lacks; count > 0 {
				f.back(true, func() { queue(&f.hurried, count, true); f.control.Press(f.now, count*size); f.send() })
			}
		})
	}})
}
