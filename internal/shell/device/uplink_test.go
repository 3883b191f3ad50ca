package device

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/shell/files"
	"lockbox/test/wan"
)

// put saves random bytes on a device, and waits for nothing.
func (c *farCircle) put(device, size int) files.Result { return c.putAt(device, rand.Text(), size) }

func (c *farCircle) putAt(device int, path string, size int) files.Result {
	n, data := c.nodes[device], make([]byte, size)
	_, _ = rand.Read(data)
	res, err := n.Files().Put(n.ctx(), path, bytes.NewReader(data), files.PutOptions{})
	n.check(err)
	return res
}

// await returns how long a device's saves take from now to reach a level.
func (c *farCircle) await(device int, level replica.Level, saves ...files.Result) time.Duration {
	n, began := c.nodes[device], time.Now()
	for _, res := range saves {
		_, err := n.Files().Wait(n.ctx(), res, level, 0)
		n.check(err)
	}
	return time.Since(began)
}

// warm teaches the paths their rates.
func (c *farCircle) warm() {
	for range 3 {
		c.await(0, replica.All, c.put(0, 600_000))
		time.Sleep(time.Second)
	}
}

func within(t *testing.T, what string, took, floor time.Duration, times float64) {
	t.Helper()
	if t.Logf("%s: %v, %.2f times the floor", what, took, took.Seconds()/floor.Seconds()); took.Seconds() > times*floor.Seconds() {
		t.Errorf("%s took over %.2f times the floor of %v", what, times, floor)
	}
}

func TestLargeSaveLeavesOnceAndIsPassedOn(t *testing.T) {
	shape := wan.Shape{RTT: 44 * time.Millisecond, Mbit: 60}
	farApart(t, 5, shape, func(c *farCircle) {
		c.warm()
		// About one save in forty is partly fetched from its author too. A rule that did so would do it again.
		twice := 0
		for _, size := range []int{400_000, 1_500_000, 400_000, 1_500_000, 12_000_000, 1_500_000} {
			before, res := c.nodes[0].Status().BytesSent, c.put(0, size)
			synced := c.await(0, replica.Synced, res)
			within(t, fmt.Sprint(size, " bytes synced"), synced, shape.Floor(size), 1.5)
			within(t, fmt.Sprint(size, " bytes on all"), synced+c.await(0, replica.All, res), shape.Floor(size)+3*shape.RTT, 2)
			if sent := c.nodes[0].Status().BytesSent - before; sent > int64(size)*11/10 {
				t.Logf("the author sent %d bytes for %d", sent, size)
				if twice++; twice > 1 || size > 1_500_000 {
					t.Fail()
				}
			}
			time.Sleep(2 * time.Second)
		}
	})
}

func TestBacklogLeavesOnceAndBehindAFreshSave(t *testing.T) {
	const count, size = 500, 8000
	shape := wan.Shape{RTT: 44 * time.Millisecond, Mbit: 20}
	farApart(t, 5, shape, func(c *farCircle) {
		c.warm()
		c.gone.Store(farAddr(0), true)
		time.Sleep(time.Minute)
		var backlog []files.Result
		for range count {
			backlog = append(backlog, c.put(0, size))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		before := c.nodes[0].Status().BytesSent
		for c.gone.Clear(); c.nodes[0].Status().BytesSent < before+size; {
			time.Sleep(time.Millisecond)
		}
		fresh := c.save(size)
		within(t, "the fresh save", fresh, shape.Floor(size), 4)
		synced := fresh + c.await(0, replica.Synced, backlog...)
		within(t, "the backlog", synced, shape.Floor(count*size), 2)
		if sent := c.nodes[0].Status().BytesSent - before; sent > count*size*3/2 {
			t.Errorf("the author sent %d bytes for %d", sent, count*size)
		}
	})
}

func TestNotesPassPhotosOnASlowLink(t *testing.T) {
	shape := wan.Shape{RTT: 44 * time.Millisecond, Mbit: 1, Buffer: 300 * time.Millisecond}
	farApart(t, 3, shape, func(c *farCircle) {
		c.await(0, replica.All, c.put(0, 300_000)) // A path's first 256 KiB leave before its rate is known.
		time.Sleep(10 * time.Second)
		for range 10 {
			c.put(0, 900_000)
		}
		for device := range 2 {
			var waits []time.Duration
			for range 5 {
				time.Sleep(time.Second)
				waits = append(waits, c.await(device, replica.Synced, c.put(device, 1000)))
			}
			within(t, fmt.Sprint("a note on device ", device), median(waits), shape.Floor(1000), 10)
		}
	})
}

// The note takes the photo's header along, with a promise of its content. The eviction ends that flow.
func TestSaveWhoseFlowEndsAfterItsHeaderHasLeft(t *testing.T) {
	const size = 900_000
	shape := wan.Shape{RTT: 40 * time.Millisecond, Mbit: 30}
	farApart(t, 3, shape, func(c *farCircle) {
		c.warm()
		c.nodes[2].down()
		photo := c.put(0, size)
		c.await(0, replica.Synced, c.put(0, 1000))
		c.nodes[0].evict(c.nodes[2])
		within(t, "the photo", c.await(0, replica.Synced, photo), shape.Floor(size), 2.5)
	})
}

// beforeANewcomer times a change that is made just before a join. The sponsor also has a video to send, and no other peer.
func beforeANewcomer(t *testing.T, shape wan.Shape, change func(*farCircle, *node) (files.Result, error)) (took time.Duration) {
	farApart(t, 2, shape, func(c *farCircle) {
		n := c.nodes[0]
		for range 100 {
			c.put(1, 10_000)
		}
		c.putAt(0, "album", albumSize)
		settle(c.nodes...)
		c.nodes[1].down()
		c.put(0, 20_000_000)
		time.Sleep(time.Minute)
		res, err := change(c, n)
		n.check(err)
		c.add(n.t)
		took = c.await(0, replica.Synced, res)
	})
	return took
}

const albumSize = 1_500_000

func TestChangesPassTheBacklogThatANewcomerIsSent(t *testing.T) {
	const size = 100_000
	shape := wan.Shape{RTT: 40 * time.Millisecond, Mbit: 30}
	within(t, "a rename that arrives ahead of its bytes", beforeANewcomer(t, shape, func(c *farCircle, n *node) (files.Result, error) {
		c.putAt(0, "draft", size)
		return n.Files().Rename(n.ctx(), "draft", "report", files.RenameOptions{})
	}), shape.Floor(size)+3*shape.RTT, 1.7)
	within(t, "an edit of a file that the newcomer has to fetch", beforeANewcomer(t, shape, func(_ *farCircle, n *node) (files.Result, error) {
		return n.Files().Edit(n.ctx(), "album", files.PutOptions{}, func(e *content.Editor, end int64) error {
			_, err := e.WriteAt([]byte("the end"), end)
			return err
		})
	}), shape.Floor(albumSize)+3*shape.RTT, 4)
}

func TestSmallSaveDoesNotWaitForTheLargeOneThatReplacedIt(t *testing.T) {
	shape := wan.Shape{RTT: 40 * time.Millisecond, Mbit: 30}
	farApart(t, 2, shape, func(c *farCircle) {
		c.nodes[1].down()
		draft := c.putAt(0, "report", 3000)
		c.putAt(0, "report", 20_000_000)
		c.nodes[1].up()
		within(t, "the draft", c.await(0, replica.Synced, draft), shape.Floor(3000), 8)
	})
}
