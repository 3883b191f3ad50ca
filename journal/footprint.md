# Start-up time and idle memory

Measured on a shared 32-core machine under heavy load.

## Idle memory

Five seconds after importing 20,000 files a device held 73 MiB, of which 16 MiB was live heap. The Go runtime returns
memory after collections, and an idle process starts one only every two minutes. `up` now reads a runtime counter
every 2 s while it is busy, and when allocation has stopped it collects twice (pools survive one collection)
and releases what is free. That gave 40 MiB, and 35 to 37 MiB later, in a build without cgo and after other savings.

The goal was 28 MiB, and it is missed. About 15 MiB of the rest is the program's own file, nearly all of which this
kernel maps in. Dropping those pages with `madvise` would lower the figure and free nothing, since they are clean and
shared, so it is not done. The other 21 MiB is mostly the index: about 800 bytes a file.

A lower `GOGC` was not tried. It would tax every import to help only the idle state.

## Idle CPU

An idle device used 41 ms of CPU a minute, against a goal of 25. None of it was work: it was about 65 wake-ups a
minute, and the collection that the runtime forces every two minutes. The benchmark first watched for one minute, which
could miss that collection. It now watches for two. Three builds, run side by side with `lockbox-lab bench idle`:

| | ms a minute |
|---|---|
| A 2 s timer for the trim, and a 5 s one to check that the home is still there | 41 |
| The check shares the mesh's timer, and the trim backs off to 32 s | 27 |
| The trim sleeps until the next collection, and the forced one is off meanwhile | 16 |

The runtime forces collections only while `GOGC` is on. So after a trim it is turned off, with a memory limit in its
place that allows about the same growth, and the first collection that the limit causes restores both. Memory was 43 MiB
in all three, where Syncthing held 109 MiB and used 99 ms.

## Start-up

Every command built kong's model of all the commands from their struct tags: 3.6 ms and 14,000 allocations
(`go test ./internal/cli -bench StartUp`). The root is now cut down to the named command first, which takes 0.5 ms. A
hundred runs of `lockbox status` went from 1.48 s to 1.15 s; most of what is left is the runtime and package initialisers.

kong passes string arguments through JSON, which replaces bytes that are not UTF-8, so such files could not be named.
Strings have a decoder of their own for that reason.

## The peak of a large import

Importing 20,000 mixed files peaked at 381 MiB on 32 cores, against a goal of 256. A heap profile showed
82 MB of import buffers: a `put` runs five imports, and each cycled through eight buffers of its own.

| Change | Peak, MiB |
|---|---|
| Allocate each buffer once at its full size | 376 |
| Share them in a `sync.Pool` | 275 |
| One weak stack for these and the other large buffers (1788863) | 142 |

`sync.Pool` keeps a value on each processor where no other can take it, and the collector counts those as
live, and then doubles them. CPU time did not change: 20.8 s before and 21.6 s after, on a busy machine.

Syncing 30 GB peaked at 259 MiB, just over the goal. That run was not profiled. The index of chunks, about 480,000 of them
there, grows with the folder, and the collector allows twice what is live.
