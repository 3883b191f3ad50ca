# Changing between TCP and QUIC

## The problem

In the whole fleet, devices left a depot 256,000 times for QUIC and 70,000 times for TCP. Each change cost both ends a handshake, and the records of a tenth show that they came when that was dearest.

- **To TCP,** in the seconds when a hub or a machine was busy: 577 as a site was lost, and 742 as it refilled. An echo was late, a TCP handshake got through, and the device gave UDP up for ten minutes.
- **To QUIC,** a minute after a busy hub had refused it, or at once if TCP had won a race in a busy process. Idle devices did it too, and gained nothing.

The least is one change for each device that a busy hub has sent to TCP, and that then moves more than TCP's first flight.

## What was done

| Change | Why |
|---|---|
| For ten minutes, a call on TCP tries QUIC only after a frame of over 12 kB. | Below that TCP is as quick. |
| Such a call tries after 4 s, and not 60. | After the crash, devices in use stayed on TCP for a minute, and saves of 30 to 90 kB at home took 0.2 to 0.3 s. |
| The dial of TCP is optional three times, waits for an idle moment, and then gives the echo twice as long again as it has taken. | A busy hub or device makes both slow. A path that drops UDP does not. It costs that case about 0.2 s. |
| Where a datagram has come, a busy process gives QUIC a longer lead. Where none ever does, QUIC has no lead. | The race made two handshakes for one connection. |
| A move connects first, and changes over once the saves on their way have been answered. | It used to end the session, and then dial. |
| A device that starts where it was puts its survey of the sites off for 30 s. | Three connections fewer in a storm. Not measured alone. |

| Changes to QUIC; to TCP | Before | After |
|---|---|---|
| A tenth of the fleet, one run each, with others' changes too | 17,994; 4,130 | 5,478; under 145, where its table ends |
| 255 circles start at once on five cores, and 231 devices then crash. One seed, on a busy machine, without others' changes. | 142, 72, 114, 66; 12, 0, 0, 0 | 13, 27, 15, 16, 17; 0, 1, 0, 0, 0 |

The devices' CPU in the second did not change beyond the noise: 11.3 and 11.9 s against 12.6, 11.0 and 11.4. Nor did the time to a depot after the crash. New connections are about 8% of such a run, and most of those are needed.

## Wrong guesses

- *A busy process should always give QUIC longer.* A device without UDP then waited up to 2 s more at each start. The slowest twentieth had their depot 1.3 to 1.6 s after their hub, against 0.2 to 0.7 s before. So it now needs a datagram first, and they take 0.3 to 0.5 s.
- *Remember how long a slow dial took.* That became the next lead, and a laptop without UDP woke a second late.

## What stands in the way

A save that is made just as a session changes still waits for the new one's listing. On a path of 44 ms the worst save of a move took 72 to 129 ms in twenty runs. To end that, two sessions would have to stand at once, and the replica has one.
