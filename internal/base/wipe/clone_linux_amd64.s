#include "textflag.h"

#define SYS_nanosleep 35
#define SYS_clone 56
#define SYS_exit 60

// func cloneAndSleep(flags uintptr, span *unix.Timespec) int
TEXT ·cloneAndSleep(SB), NOSPLIT, $0-24
	MOVQ flags+0(FP), DI
	MOVQ span+8(FP), BX
	XORQ SI, SI
	XORQ DX, DX
	XORQ R10, R10
	XORQ R8, R8
	MOVQ $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JZ child
	MOVQ AX, ret+16(FP)
	RET

child:
	MOVQ BX, DI
	MOVQ $SYS_nanosleep, AX
	SYSCALL

exit:
	XORQ DI, DI
	MOVQ $SYS_exit, AX
	SYSCALL
	JMP exit
