//go:build !purego

#include "textflag.h"

// Each register holds one limb of eight field elements. Only Z16 to Z31 are used,
// which spares the VZEROUPPER that the lower registers would need.

#define ARGUMENTS \
	MOVQ out+0(FP), DI; \
	MOVQ a+8(FP), SI;   \
	MOVQ b+16(FP), DX

#define LOAD(from, r0, r1, r2, r3, r4) \
	VMOVDQU64 (from), r0;    \
	VMOVDQU64 64(from), r1;  \
	VMOVDQU64 128(from), r2; \
	VMOVDQU64 192(from), r3; \
	VMOVDQU64 256(from), r4

// WITH_B applies an operation to Z16 to Z20 and the limbs of b.
#define WITH_B(op) \
	op (DX), Z16, Z16;    \
	op 64(DX), Z17, Z17;  \
	op 128(DX), Z18, Z18; \
	op 192(DX), Z19, Z19; \
	op 256(DX), Z20, Z20

#define SPLAT(value, r) \
	MOVQ $value, AX; \
	VPBROADCASTQ AX, r

#define SPLIT(limb, carry) \
	VPSRLQ $51, limb, carry; \
	VPANDQ Z30, limb, limb

#define STORE(limb, carry, at) \
	VPADDQ    carry, limb, limb; \
	VMOVDQU64 limb, at(DI)

// CARRY stores Z16 to Z20, with each limb's bits from the 51st up moved to the next.
// Those of the last go to the first, since 2^255 is 19. Z31 must hold 19.
#define CARRY \
	SPLAT(0x7ffffffffffff, Z30); \
	SPLIT(Z20, Z25);             \
	SPLIT(Z16, Z21);             \
	SPLIT(Z17, Z22);             \
	SPLIT(Z18, Z23);             \
	SPLIT(Z19, Z24);             \
	VPMADD52LUQ Z31, Z25, Z16;   \
	VMOVDQU64   Z16, (DI);       \
	STORE(Z17, Z21, 64);         \
	STORE(Z18, Z22, 128);        \
	STORE(Z19, Z23, 192);        \
	STORE(Z20, Z24, 256)

// func addIFMA(out, a, b *vector)
TEXT ·addIFMA(SB), NOSPLIT, $0-24
	ARGUMENTS
	LOAD(SI, Z16, Z17, Z18, Z19, Z20)
	WITH_B(VPADDQ)
	SPLAT(19, Z31)
	CARRY
	RET

// func subtractIFMA(out, a, b *vector)
TEXT ·subtractIFMA(SB), NOSPLIT, $0-24
	ARGUMENTS

	// Twice the prime is added, so that no limb goes below zero.
	SPLAT(0xfffffffffffda, Z21)
	SPLAT(0xffffffffffffe, Z22)
	VPADDQ (SI), Z21, Z16
	VPADDQ 64(SI), Z22, Z17
	VPADDQ 128(SI), Z22, Z18
	VPADDQ 192(SI), Z22, Z19
	VPADDQ 256(SI), Z22, Z20
	WITH_B(VPSUBQ)
	SPLAT(19, Z31)
	CARRY
	RET

// ROW adds one half of the products of a, in Z26 to Z30, and one limb of b to five columns.
#define ROW(half, at, c0, c1, c2, c3, c4) \
	VMOVDQU64 at(DX), Z31; \
	half      Z31, Z26, c0; \
	half      Z31, Z27, c1; \
	half      Z31, Z28, c2; \
	half      Z31, Z29, c3; \
	half      Z31, Z30, c4

// EACH applies an operation to each of five registers and itself.
#define EACH(op, r0, r1, r2, r3, r4) \
	op r0, r0, r0; \
	op r1, r1, r1; \
	op r2, r2, r2; \
	op r3, r3, r3; \
	op r4, r4, r4

#define FOLD(high, low) \
	VPMULLQ Z31, high, high; \
	VPADDQ  high, low, low

#define COLUMNS(op) \
	EACH(op, Z16, Z17, Z18, Z19, Z20); \
	EACH(op, Z21, Z22, Z23, Z24, Z25)

// REDUCE stores the ten columns. One is under 2^56, so with 19 times another it is under 2^61.
#define REDUCE \
	SPLAT(19, Z31); \
	FOLD(Z21, Z16); \
	FOLD(Z22, Z17); \
	FOLD(Z23, Z18); \
	FOLD(Z24, Z19); \
	FOLD(Z25, Z20); \
	CARRY

// func multiplyIFMA(out, a, b *vector)
TEXT ·multiplyIFMA(SB), NOSPLIT, $0-24
	ARGUMENTS
	LOAD(SI, Z26, Z27, Z28, Z29, Z30)

	// Z16 to Z25 are the product's ten columns. A limb's product splits at bit 52,
	// and a column has 51 bits, so the high half counts twice in the next column.
	COLUMNS(VPXORQ)
	ROW(VPMADD52HUQ, 0, Z17, Z18, Z19, Z20, Z21)
	ROW(VPMADD52HUQ, 64, Z18, Z19, Z20, Z21, Z22)
	ROW(VPMADD52HUQ, 128, Z19, Z20, Z21, Z22, Z23)
	ROW(VPMADD52HUQ, 192, Z20, Z21, Z22, Z23, Z24)
	ROW(VPMADD52HUQ, 256, Z21, Z22, Z23, Z24, Z25)
	COLUMNS(VPADDQ)
	ROW(VPMADD52LUQ, 0, Z16, Z17, Z18, Z19, Z20)
	ROW(VPMADD52LUQ, 64, Z17, Z18, Z19, Z20, Z21)
	ROW(VPMADD52LUQ, 128, Z18, Z19, Z20, Z21, Z22)
	ROW(VPMADD52LUQ, 192, Z19, Z20, Z21, Z22, Z23)
	ROW(VPMADD52LUQ, 256, Z20, Z21, Z22, Z23, Z24)
	REDUCE
	RET

// PAIRS adds one half of the products of two different limbs of a to seven columns.
#define PAIRS(half, c1, c2, c3, c4, c5, c6, c7) \
	half Z26, Z27, c1; \
	half Z26, Z28, c2; \
	half Z26, Z29, c3; \
	half Z26, Z30, c4; \
	half Z27, Z30, c5; \
	half Z28, Z30, c6; \
	half Z29, Z30, c7; \
	half Z27, Z28, c3; \
	half Z27, Z29, c4; \
	half Z28, Z29, c5

// SQUARES does so for the product of each limb and itself, and every second column.
#define SQUARES(half, c0, c2, c4, c6, c8) \
	half Z26, Z26, c0; \
	half Z27, Z27, c2; \
	half Z28, Z28, c4; \
	half Z29, Z29, c6; \
	half Z30, Z30, c8

// func squareIFMA(out, a *vector)
TEXT ·squareIFMA(SB), NOSPLIT, $0-16
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	LOAD(SI, Z26, Z27, Z28, Z29, Z30)

	// Each pair counts twice, and so does each high half.
	COLUMNS(VPXORQ)
	PAIRS(VPMADD52HUQ, Z18, Z19, Z20, Z21, Z22, Z23, Z24)
	EACH(VPADDQ, Z18, Z19, Z20, Z21, Z22)
	VPADDQ Z23, Z23, Z23
	VPADDQ Z24, Z24, Z24
	PAIRS(VPMADD52LUQ, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	SQUARES(VPMADD52HUQ, Z17, Z19, Z21, Z23, Z25)
	COLUMNS(VPADDQ)
	SQUARES(VPMADD52LUQ, Z16, Z18, Z20, Z22, Z24)
	REDUCE
	RET
