//go:build !race

#include "textflag.h"

// BTSQ on a register takes only the low six bits of the index.
#define SET(offset) \
	MOVQ offset(DI), AX; \
	BTSQ CX, AX;         \
	MOVQ AX, offset(DI); \
	SHRQ $6, CX

// func setShared(block *filterBlock, bits uint64)
TEXT ·setShared(SB), NOSPLIT, $0-16
	MOVQ block+0(FP), DI
	MOVQ bits+8(FP), CX
	SET(0)
	SET(8)
	SET(16)
	SET(24)
	SET(32)
	SET(40)
	SET(48)
	SET(56)
	RET

// func storeShared(word *atomic.Uint64, value uint64)
TEXT ·storeShared(SB), NOSPLIT, $0-16
	MOVQ word+0(FP), DI
	MOVQ value+8(FP), AX
	MOVQ AX, (DI)
	RET
