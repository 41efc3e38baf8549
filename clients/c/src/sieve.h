// A set of ids that may let a few others through.
#ifndef TIDEMARK_SIEVE_H
#define TIDEMARK_SIEVE_H

#include <stdint.h>
#include <string.h>

enum { FILTERS = 3, ID_MIXER = 0x61C88647, MOST_FILTERED_IDS = 100 };

// It has two forms: a byte for each value of an id's low bits, and a Bloom filter that fits in three vector registers.
typedef struct {
  uint8_t *cells;
  uint32_t mask, count;
  uint32_t filters[FILTERS][8];
} sieve;

static inline void sieve_clear(sieve *ids) {
  memset(ids->cells, 0, ids->mask + 1);
  *ids = (sieve){.cells = ids->cells, .mask = ids->mask};
}

static inline void sieve_add(sieve *ids, uint32_t id) {
  ids->count++;
  ids->cells[id & ids->mask] = 1;
  for (int filter = 0; filter < FILTERS; filter++) {
    uint8_t place = id * ID_MIXER >> (24 - 8 * filter);
    ids->filters[filter][place / 32] |= UINT32_C(1) << place % 32;
  }
}

#endif
