//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// ENTRY finds a lane's entry, of 96 bytes, from its table in SI and its choice in DX.
#define ENTRY(lane, r) \
	MOVWLZX (2*lane)(DX), r; \
	ANDL    $-2, r;          \
	IMUL3L  $48, r, r;       \
	ADDQ    (8*lane)(SI), r

#define ENTRIES \
	MOVQ tables+0(FP), SI; \
	MOVQ chosen+8(FP), DX; \
	ENTRY(0, AX);          \
	ENTRY(1, BX);          \
	ENTRY(2, CX);          \
	ENTRY(3, R8);          \
	ENTRY(4, R9);          \
	ENTRY(5, R10);         \
	ENTRY(6, R11);         \
	ENTRY(7, R12)

#define FETCH(r) \
	PREFETCHT0 (r); \
	PREFETCHT0 48(r); \
	PREFETCHT0 95(r)

// func prefetch(tables *tables, chosen *choices)
TEXT ·prefetch(SB), NOSPLIT, $0-16
	ENTRIES
	FETCH(AX)
	FETCH(BX)
	FETCH(CX)
	FETCH(R8)
	FETCH(R9)
	FETCH(R10)
	FETCH(R11)
	FETCH(R12)
	RET

#define TWO_LANES(at, low, high, y, z) \
	VMOVDQU      at(low), y; \
	VINSERTI64X4 $1, at(high), z, z

// WORDS leaves the four words of a number of each lane in Z0 to Z3.
#define WORDS(at) \
	TWO_LANES(at, AX, CX, Y0, Z0);   \
	TWO_LANES(at, BX, R8, Y1, Z1);   \
	TWO_LANES(at, R9, R11, Y2, Z2);  \
	TWO_LANES(at, R10, R12, Y3, Z3); \
	VPUNPCKLQDQ Z1, Z0, Z4;          \
	VPUNPCKHQDQ Z1, Z0, Z5;          \
	VPUNPCKLQDQ Z3, Z2, Z6;          \
	VPUNPCKHQDQ Z3, Z2, Z7;          \
	VSHUFI64X2  $0x88, Z6, Z4, Z0;   \
	VSHUFI64X2  $0x88, Z7, Z5, Z1;   \
	VSHUFI64X2  $0xdd, Z6, Z4, Z2;   \
	VSHUFI64X2  $0xdd, Z7, Z5, Z3

// LIMB joins the top of one word and the bottom of the next. As a truth table, 0xa8 is (a or b) and c.
#define LIMB(low, from, high, to) \
	VPSRLQ     $from, low, to;       \
	VPSLLQ     $(64-from), high, Z4; \
	VPTERNLOGQ $0xa8, Z8, Z4, to

#define LIMBS(at, l0, l1, l2, l3, l4) \
	WORDS(at);            \
	VPANDQ Z8, Z0, l0;    \
	LIMB(Z0, 51, Z1, l1); \
	LIMB(Z1, 38, Z2, l2); \
	LIMB(Z2, 25, Z3, l3); \
	VPSRLQ $12, Z3, l4

// STORE negates the lanes of K1. That leaves limbs of 52 bits, which only a multiplication takes.
#define STORE(at, sum, difference, twiceDT, twicePrime) \
	VPBLENDMQ difference, sum, K1, Z0;          \
	VPBLENDMQ sum, difference, K1, Z1;          \
	VPSUBQ    twiceDT, twicePrime, K1, twiceDT; \
	VMOVDQU64 Z0, (addends_sum+at)(DI);         \
	VMOVDQU64 Z1, (addends_difference+at)(DI);  \
	VMOVDQU64 twiceDT, (addends_twiceDT+at)(DI)

#define SPLAT(value, r) \
	MOVQ $value, R13; \
	VPBROADCASTQ R13, r

// func gatherIFMA(tables *tables, chosen *choices, q *addends)
TEXT ·gatherIFMA(SB), NOSPLIT, $0-24
	ENTRIES
	MOVQ      q+16(FP), DI
	VPMOVZXWQ (DX), Z0
	VPSLLQ    $63, Z0, Z0
	VPMOVQ2M  Z0, K1
	SPLAT(0x7ffffffffffff, Z8)
	SPLAT(0xfffffffffffda, Z9)
	SPLAT(0xffffffffffffe, Z10)
	LIMBS(entry_sum, Z16, Z17, Z18, Z19, Z20)
	LIMBS(entry_difference, Z21, Z22, Z23, Z24, Z25)
	LIMBS(entry_twiceDT, Z26, Z27, Z28, Z29, Z30)
	STORE(0, Z16, Z21, Z26, Z9)
	STORE(64, Z17, Z22, Z27, Z10)
	STORE(128, Z18, Z23, Z28, Z10)
	STORE(192, Z19, Z24, Z29, Z10)
	STORE(256, Z20, Z25, Z30, Z10)
	VZEROUPPER
	RET
