# The whole fleet

## The questions

Release 0.4.0 failed its whole fleet. No one machine can play even a tenth of it with rescues on, so these need many:

1. What did the fixes since 0.4.0 cost a tenth, and where does its time go now? That asks for 8 machines of 8 cores, as on 0.4.0.
2. After the work on speed, does a tenth pass with the whole fleet's 80 hubs, and is its setup quick? The same machines.
3. Does the whole fleet settle and pass its six checks, and how far is each wait from its limit? That asks for 80 such machines.
