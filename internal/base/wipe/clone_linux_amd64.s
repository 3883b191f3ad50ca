#include "textflag.h"

#define SYS_getpid 39
#define SYS_clone 56
#define SYS_execve 59
#define SYS_exit 60
#define SYS_kill 62
#define SYS_ppoll 271
#define SIGKILL 9
#define SIGSTOP 19

#define CLONE \
	MOVQ 0(BX), DI; \
	XORQ SI, SI; \
	XORQ DX, DX; \
	XORQ R10, R10; \
	XORQ R8, R8; \
	MOVQ $SYS_clone, AX; \
	SYSCALL

// func cloneAndWatch(o *orders) int
TEXT ·cloneAndWatch(SB), NOSPLIT, $0-16
	MOVQ o+0(FP), BX
	CLONE
	TESTQ AX, AX
	JZ watch
	MOVQ AX, ret+8(FP)
	RET

watch:
	MOVQ 8(BX), DI
	MOVQ $1, SI
	MOVQ $SYS_ppoll, AX
	SYSCALL
	TESTQ AX, AX
	JLE watch
	CLONE
	TESTQ AX, AX
	JZ stop
	JL exit
	MOVQ 16(BX), DI
	MOVQ 24(BX), SI
	MOVQ 32(BX), DX
	MOVQ AX, BX
	MOVQ $SYS_execve, AX
	SYSCALL
	MOVQ BX, DI
	MOVQ $SIGKILL, SI
	MOVQ $SYS_kill, AX
	SYSCALL

exit:
	XORQ DI, DI
	MOVQ $SYS_exit, AX
	SYSCALL

stop:
	MOVQ $SYS_getpid, AX
	SYSCALL
	MOVQ AX, DI
	MOVQ $SIGSTOP, SI
	MOVQ $SYS_kill, AX
	SYSCALL
	JMP stop
