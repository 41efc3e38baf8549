// Bounded reads of memory that may be damaged, or may change meanwhile.
#ifndef TIDEMARK_BYTES_H
#define TIDEMARK_BYTES_H

#include <string.h>

#include "tidemark.h"

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__ && sizeof(size_t) == 8,
               "needs a little-endian 64-bit machine");

#define K UINT64_C(0x9E3779B97F4A7C15)
#define K_INVERSE UINT64_C(0xF1DE83E19937733D)
#define SALT UINT64_C(0x5A5A5A5A5A5A5A5A)

typedef tidemark_bytes bytes;

// Loads are volatile so that what was checked is what is used.
typedef uint64_t __attribute__((aligned(1), may_alias)) unaligned64;
typedef uint32_t __attribute__((aligned(1), may_alias)) unaligned32;
static inline uint64_t u64(const char *at) { return *(const volatile unaligned64 *)at; }
static inline uint32_t u32(const char *at) { return *(const volatile unaligned32 *)at; }
static inline uint32_t u8(const char *at) { return *(const volatile uint8_t *)at; }
static inline uint64_t acquire64(const char *at) { return __atomic_load_n((const uint64_t *)at, __ATOMIC_ACQUIRE); }
static inline uint32_t acquire32(const char *at) { return __atomic_load_n((const uint32_t *)at, __ATOMIC_ACQUIRE); }

static inline uint64_t low(uint64_t word, unsigned bits) { return word & ((UINT64_C(1) << bits) - 1); }
static inline uint64_t rotate(uint64_t word, unsigned bits) { return word << bits | word >> (64 - bits); }
static inline uint64_t mix(uint64_t sum, uint64_t word) { return (rotate(sum, 29) ^ word) * K; }
static inline uint64_t unscramble(uint64_t word) { return ((word ^ word >> 32) * K_INVERSE) ^ SALT; }

// Reads up to 56 bits. It may touch 8 bytes past them, for which every mapping has room.
static inline uint64_t bits_at(const char *start, uint64_t bit, unsigned width) {
  return low(u64(start + bit / 8) >> bit % 8, width);
}

// The input must lie in a mapping, as its last word is loaded whole.
static inline uint64_t checksum(bytes input) {
  size_t n = input.size;
  uint64_t a = n, b = 1, c = 2, d = 3;
  if (n < 32) {
    for (size_t at = 0; at < n; at += 8) {
      uint64_t word = u64(input.data + at);
      a = mix(a, n - at < 8 ? low(word, 8 * (n - at)) : word);
    }
    return a;
  }
  for (size_t at = 0; at < n; at += 32) {
    const char *in = input.data + (at < n - 32 ? at : n - 32);
    a = mix(a, u64(in));
    b = mix(b, u64(in + 8));
    c = mix(c, u64(in + 16));
    d = mix(d, u64(in + 24));
  }
  return mix(mix(a, b), mix(c, d));
}

static inline bool equal(bytes a, bytes b) { return a.size == b.size && (!a.size || !memcmp(a.data, b.data, a.size)); }

static inline int compare(bytes a, bytes b) {
  size_t common = a.size < b.size ? a.size : b.size;
  int order = common ? memcmp(a.data, b.data, common) : 0;
  return order ? order : (a.size > b.size) - (a.size < b.size);
}

// Orders structs whose first member is `bytes`.
static inline int by_bytes(const void *a, const void *b) { return compare(*(const bytes *)a, *(const bytes *)b); }

static inline bool take(bytes *from, size_t size, bytes *taken) {
  if (size > from->size) return false;
  *taken = (bytes){from->data, size};
  from->data += size;
  from->size -= size;
  return true;
}

// Takes bytes that follow their length.
static inline bool take_sized(bytes *from, bytes *taken) {
  size_t size = 0;
  bytes next;
  for (unsigned shift = 0; shift < 35 && take(from, 1, &next); shift += 7) {
    size_t part = u8(next.data);
    size |= (part & 127) << shift;
    if (part < 128) return take(from, size, taken);
  }
  return false;
}

#endif
