package pool

import (
	"runtime"
	"testing"
)

func TestSparesAreReusedOnceAndDoNotOutliveACollection(t *testing.T) {
	var p Pool[[1 << 20]byte]
	first := p.Get()
	p.Put(first)
	if a, b := p.Get(), p.Get(); a != first || b == first {
		t.Fatal("a spare was not handed out exactly once")
	}
	first[0] = 1
	p.Put(first)
	runtime.GC()
	if p.Get()[0] != 0 {
		t.Error("the pool kept a spare alive")
	}
}
