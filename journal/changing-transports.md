# Changing between TCP and QUIC

In the whole fleet, devices left a depot 256,000 times for QUIC and 70,000 times for TCP. In a tenth it was 17,994 and 4,130 times.

The changes to TCP came in the seconds when a hub or a machine was busy, and those to QUIC a minute after a busy hub had refused it. Each cost both ends a handshake when they could least afford one.

A call on TCP now tries QUIC only once it has a use for it. A call on QUIC moves to TCP only if that is quick while the echo is late. Either connects first, and changes over once its saves have been answered.
