# Small saves and small files: what stops them

Figures are from `lockbox-lab bench` on a quiet 32-core machine.

## One save

The goal is a fifth of Syncthing's wait at p50, and a tenth at p99. It was set against 9.7 and 54 ms. Here, with
`pullerDelayS` at 0 and saves further apart than its 250 ms pause between announcements, Syncthing took 5.3 and 6.7 ms. That
makes the goals 1.06 and 0.67 ms. A bare program that sends 4 KiB over loopback, syncs it and answers took 1.00 and 1.58 ms in
the same run, so no design could meet the second, and the first leaves 0.06 ms for everything else.

Lockbox took 2.8 and 3.6 ms, which is 1.8 ms above that floor. A save crosses three processes where the floor stays in one,
and each device syncs two files, a pack and a segment, side by side where the floor syncs one. Keeping small chunks in the
segment would make that one, but a rewrap would then rewrite file bodies. That was not built, and the 1.8 ms has not been
divided among these causes by measurement.

## A save during an eviction or a join

The goal is 25 ms at p99. It was met in two quiet runs on one machine (15 to 23 ms), and on another the eviction row missed it in
all three runs (29 to 37 ms) and the join row in one. Listing the slow saves by time showed that nearly all fall in one stall of
25 to 45 ms, at the change of epoch itself, and none during the rewrap. Nothing may be sent until both ends have the new log
on disk and have compared what they hold. These rows last under a second, so that one stall is their p99.

## A save during an import

Two quiet runs gave 23.9 and 28.0 ms at p99, against 25. Here the slow saves are spread over the whole import, which is 20,000
versions through the replica's one lock and the same segment files, in about 0.7 s. Which of the two they wait for was not
measured. A large transfer had [a cause of its own](bugs/transfer-filled-the-disk-queue.md).

## 20,000 small files

The goal is twenty times Syncthing, and two runs gave 19.8 and 29 times: Lockbox took 0.58 and 0.56 s, and Syncthing 11.5 and 16.2. A third, at 62e5ba2, gave 17.9: 0.575 s against 10.3. The `put` takes half as long as
`cp -r` and `sync` of the same tree. An early profile had no single large item: the sender's time was a quarter sealing, a
fifth committing and a fifth sending.

## Small files on a slow link

The goal is 90% of the link. With files of 4 KiB the link is 95% busy, and 78.5% of it is content. Each file takes about
4,960 bytes on the wire: 4,096 of content, about 170 of TCP and IP, and about 700 for its envelope, wraps, signature proof,
offer and framing. So even a link that was never idle would carry 83%. Meeting the goal would need an envelope
for several files, and each version has its own key. Mixed files reach 91%.
