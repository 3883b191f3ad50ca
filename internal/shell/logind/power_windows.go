package logind

import (
	"context"
	"fmt"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// From winuser.h and powrprof.h.
const (
	notifyCallback = 2
	suspending     = 0x4  // PBT_APMSUSPEND
	resumed        = 0x12 // PBT_APMRESUMEAUTOMATIC, which comes whether or not a user is there
)

// limit is about how long Windows holds a sleep up.
const limit = 2 * time.Second

// followers has a *func(event uint32) as its key for each call of Follow.
var followers sync.Map

// announce holds the machine up until all have heard.
func announce(_ uintptr, event uint32, _ uintptr) uintptr {
	var hearing sync.WaitGroup
	for hear := range followers.Range {
		hearing.Go(func() { (*hear.(*func(uint32)))(event) })
	}
	hearing.Wait()
	return 0
}

// subscriber is a DEVICE_NOTIFY_SUBSCRIBE_PARAMETERS.
var subscriber = struct{ callback, context uintptr }{callback: windows.NewCallback(announce)}

// subscribe lasts as long as the process.
var subscribe = sync.OnceValue(func() error {
	var registration uintptr
	failure, _, _ := windows.NewLazySystemDLL("powrprof.dll").NewProc("PowerRegisterSuspendResumeNotification").
		Call(notifyCallback, uintptr(unsafe.Pointer(&subscriber)), uintptr(unsafe.Pointer(&registration)))
	if uint32(failure) != 0 {
		return fmt.Errorf("it gets no warning from Windows (%w)", windows.Errno(failure))
	}
	return nil
})

// Check says why Follow would get no time before a sleep, if it would not.
func Check(context.Context) error { return subscribe() }

// AwaitWaking returns at once, since Windows does not say that a sleep is under way.
func AwaitWaking(context.Context) {}

// Follow calls the hooks until ctx ends.
func Follow(ctx context.Context, _ string, hooks Hooks) {
	events, heard := make(chan uint32), make(chan struct{})
	hear := func(event uint32) {
		select {
		case events <- event:
			<-heard
		case <-ctx.Done():
		}
	}
	followers.Store(&hear, nil)
	defer followers.Delete(&hear)
	for subscribe() == nil {
		select {
		case event := <-events:
			switch event {
			case suspending:
				hooks.Sleep(Warning{At: time.Now(), Limit: limit})
			case resumed:
				hooks.Wake()
			}
			heard <- struct{}{}
		case <-ctx.Done():
			return
		}
	}
}
