// The hash of keys and names, which is XXH3-64 with seed 0.
#include "internal.h"

// The default secret of the XXH3 specification.
static const uint8_t SECRET[192] = {
    0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe, 0x7c, 0x01, 0x81, 0x2c, 0xf7, 0x21, 0xad, 0x1c, 0xde, 0xd4,
    0x6d, 0xe9, 0x83, 0x90, 0x97, 0xdb, 0x72, 0x40, 0xa4, 0xa4, 0xb7, 0xb3, 0x67, 0x1f, 0xcb, 0x79, 0xe6, 0x4e,
    0xcc, 0xc0, 0xe5, 0x78, 0x82, 0x5a, 0xd0, 0x7d, 0xcc, 0xff, 0x72, 0x21, 0xb8, 0x08, 0x46, 0x74, 0xf7, 0x43,
    0x24, 0x8e, 0xe0, 0x35, 0x90, 0xe6, 0x81, 0x3a, 0x26, 0x4c, 0x3c, 0x28, 0x52, 0xbb, 0x91, 0xc3, 0x00, 0xcb,
    0x88, 0xd0, 0x65, 0x8b, 0x1b, 0x53, 0x2e, 0xa3, 0x71, 0x64, 0x48, 0x97, 0xa2, 0x0d, 0xf9, 0x4e, 0x38, 0x19,
    0xef, 0x46, 0xa9, 0xde, 0xac, 0xd8, 0xa8, 0xfa, 0x76, 0x3f, 0xe3, 0x9c, 0x34, 0x3f, 0xf9, 0xdc, 0xbb, 0xc7,
    0xc7, 0x0b, 0x4f, 0x1d, 0x8a, 0x51, 0xe0, 0x4b, 0xcd, 0xb4, 0x59, 0x31, 0xc8, 0x9f, 0x7e, 0xc9, 0xd9, 0x78,
    0x73, 0x64, 0xea, 0xc5, 0xac, 0x83, 0x34, 0xd3, 0xeb, 0xc3, 0xc5, 0x81, 0xa0, 0xff, 0xfa, 0x13, 0x63, 0xeb,
    0x17, 0x0d, 0xdd, 0x51, 0xb7, 0xf0, 0xda, 0x49, 0xd3, 0x16, 0x55, 0x26, 0x29, 0xd4, 0x68, 0x9e, 0x2b, 0x16,
    0xbe, 0x58, 0x7d, 0x47, 0xa1, 0xfc, 0x8f, 0xf8, 0xb8, 0xd1, 0x7a, 0xd0, 0x31, 0xce, 0x45, 0xcb, 0x3a, 0x8f,
    0x95, 0x16, 0x04, 0x28, 0xaf, 0xd7, 0xfb, 0xca, 0xbb, 0x4b, 0x40, 0x7e,
};
static const uint64_t P32_1 = 0x9E3779B1, P32_2 = 0x85EBCA77, P32_3 = 0xC2B2AE3D;
static const uint64_t P1 = 0x9E3779B185EBCA87, P2 = 0xC2B2AE3D27D4EB4F, P3 = 0x165667B19E3779F9,
                      P4 = 0x85EBCA77C2B2AE63, P5 = 0x27D4EB2F165667C5;

static uint64_t secret(size_t at) {
  uint64_t word;
  memcpy(&word, SECRET + at, sizeof word);
  return word;
}

static uint64_t fold(uint64_t a, uint64_t b) {
  __uint128_t product = (__uint128_t)a * b;
  return (uint64_t)product ^ (uint64_t)(product >> 64);
}

static uint64_t avalanche(uint64_t h) {
  h = (h ^ h >> 37) * 0x165667919E3779F9;
  return h ^ h >> 32;
}

static uint64_t mix16(const char *in, size_t at) { return fold(u64(in) ^ secret(at), u64(in + 8) ^ secret(at + 8)); }

static uint64_t up_to_16(const char *in, size_t n) {
  if (n > 8) {
    uint64_t a = u64(in) ^ secret(24) ^ secret(32), b = u64(in + n - 8) ^ secret(40) ^ secret(48);
    return avalanche(n + __builtin_bswap64(a) + b + fold(a, b));
  }
  if (n >= 4) {
    uint64_t h = (u32(in + n - 4) + ((uint64_t)u32(in) << 32)) ^ secret(8) ^ secret(16);
    h = (h ^ rotate(h, 49) ^ rotate(h, 24)) * 0x9FB21C651E98DF25;
    h = (h ^ ((h >> 35) + n)) * 0x9FB21C651E98DF25;
    return h ^ h >> 28;
  }
  uint64_t h = secret(56) ^ secret(64);
  if (n) h = (u8(in) << 16 | u8(in + n / 2) << 24 | u8(in + n - 1) | n << 8) ^ low(secret(0) ^ secret(4), 32);
  h = (h ^ h >> 33) * P2;
  h = (h ^ h >> 29) * P3;
  return h ^ h >> 32;
}

static void add_stripe(uint64_t lanes[8], const char *in, size_t at) {
  for (size_t i = 0; i < 8; i++) {
    uint64_t word = u64(in + 8 * i), keyed = word ^ secret(at + 8 * i);
    lanes[i ^ 1] += word;
    lanes[i] += low(keyed, 32) * (keyed >> 32);
  }
}

static uint64_t over_240(const char *in, size_t n) {
  uint64_t lanes[8] = {P32_3, P1, P2, P3, P4, P32_2, P5, P32_1};
  for (size_t stripe = 0; stripe < (n - 1) / 64; stripe++) {
    add_stripe(lanes, in + 64 * stripe, stripe % 16 * 8);
    if (stripe % 16 < 15) continue;
    for (size_t i = 0; i < 8; i++) lanes[i] = (lanes[i] ^ lanes[i] >> 47 ^ secret(128 + 8 * i)) * P32_1;
  }
  add_stripe(lanes, in + n - 64, 121);
  uint64_t h = n * P1;
  for (size_t i = 0; i < 8; i += 2) h += fold(lanes[i] ^ secret(11 + 8 * i), lanes[i + 1] ^ secret(19 + 8 * i));
  return avalanche(h);
}

uint64_t tdm_xxh3(bytes input) {
  const char *in = input.data;
  size_t n = input.size;
  if (n <= 16) return up_to_16(in, n);
  if (n > 240) return over_240(in, n);
  uint64_t h = n * P1;
  if (n <= 128) {
    for (size_t i = 0; 32 * i < n; i++) h += mix16(in + 16 * i, 32 * i) + mix16(in + n - 16 * (i + 1), 32 * i + 16);
    return avalanche(h);
  }
  for (size_t i = 0; i < 8; i++) h += mix16(in + 16 * i, 16 * i);
  h = avalanche(h);
  for (size_t i = 8; i < n / 16; i++) h += mix16(in + 16 * i, 16 * (i - 8) + 3);
  return avalanche(h + mix16(in + n - 16, 119));
}

int tidemark_slice(const void *key, size_t size, int count) {
  return count < 1 || count > 64 ? -1 : (int)(tdm_xxh3((bytes){key, size}) >> 58) * count / 64;
}
