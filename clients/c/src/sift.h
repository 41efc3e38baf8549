// Picks out the packed tags whose ids get through a sieve.
// No branch depends on a tag, as one wrong guess costs as much as ten tags.
#ifndef TIDEMARK_SIFT_H
#define TIDEMARK_SIFT_H

#include "cursor.h"
#include "sieve.h"

enum { SIFTED_TAGS = 64 };

// Each tag's field, under bits to ignore, and where its code starts.
typedef struct {
  uint32_t fields[SIFTED_TAGS], code_bits[SIFTED_TAGS + 1];
} sifted;

// The columns' widths by the lowest three bits of a field, of which the column may take fewer.
static inline uint64_t widths_by_field(const cursor *at) {
  static const uint64_t REPEATS[] = {0x0101010101010101, 0x0001000100010001, 0x0000000100000001, 1};
  return (at->widths & ~UINT64_C(0) >> (64 - (8 << at->column_bits))) * REPEATS[at->column_bits];
}

static inline uint64_t sift_singly(const cursor *at, unsigned count, const sieve *ids, sifted *out) {
  uint64_t widths = widths_by_field(at), passed = 0, bit = at->field_bit;
  unsigned field_bits = at->field_bits, column_bits = at->column_bits, code_bit = at->code_bit;
  uint32_t mask = low(ids->mask, field_bits - column_bits);
  for (unsigned i = 0; i < count; i++, bit += field_bits) {
    uint32_t field = out->fields[i] = bits_at(at->fields.data, bit, 32);
    out->code_bits[i + 1] = code_bit += byte_of(widths, field);
    passed |= (uint64_t)ids->cells[field >> column_bits & mask] << i;
  }
  return passed;
}

#if defined(__x86_64__)
#include <immintrin.h>

// Each lane's lowest bit is that of one of the sieve's filters.
__attribute__((target("avx2"))) static inline __m256i filter_bits(const sieve *ids, int filter, __m256i hashes) {
  __m256i places = _mm256_srli_epi32(hashes, 24 - 8 * filter);
  __m256i words =
      _mm256_permutevar8x32_epi32(_mm256_loadu_si256((const void *)ids->filters[filter]), _mm256_srli_epi32(places, 5));
  return _mm256_srlv_epi32(words, places & _mm256_set1_epi32(31));
}

// Eight fields at a time, which start at a whole byte. It may touch 32 bytes past them.
__attribute__((target("avx2"))) static inline uint64_t sift_by_eights(const cursor *at, unsigned count,
                                                                      const sieve *ids, sifted *out) {
  unsigned field_bits = at->field_bits, half = field_bits / 2, odd = field_bits % 2 * 4;
  // Where each field starts in its half of the register.
  __m256i starts =
      _mm256_add_epi32(_mm256_mullo_epi16(_mm256_setr_epi32(0, 1, 2, 3, 0, 1, 2, 3), _mm256_set1_epi32(field_bits)),
                       _mm256_setr_m128i(_mm_setzero_si128(), _mm_set1_epi32(odd)));
  __m256i picks = _mm256_add_epi32(_mm256_mullo_epi32(_mm256_srli_epi32(starts, 3), _mm256_set1_epi8(1)),
                                   _mm256_set1_epi32(0x03020100));
  __m256i sevens = _mm256_set1_epi32(7), shifts = starts & sevens, column_bits = _mm256_set1_epi32(at->column_bits);
  __m256i widths = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(widths_by_field(at))), ends = _mm256_set1_epi32(at->code_bit);
  __m256i id_mask = _mm256_set1_epi32(low(-1, field_bits - at->column_bits));
  const char *next = at->fields.data + at->field_bit / 8;
  uint64_t passed = 0;
  for (unsigned i = 0; i < count; i += 8, next += field_bits) {
    __m256i loaded =
        _mm256_setr_m128i(_mm_loadu_si128((const void *)next), _mm_loadu_si128((const void *)(next + half)));
    __m256i fields = _mm256_srlv_epi32(_mm256_shuffle_epi8(loaded, picks), shifts);
    __m256i hashes = _mm256_mullo_epi32(_mm256_srlv_epi32(fields, column_bits) & id_mask, _mm256_set1_epi32(ID_MIXER));
    __m256i found = filter_bits(ids, 0, hashes) & filter_bits(ids, 1, hashes) & filter_bits(ids, 2, hashes);
    passed |= (uint64_t)_mm256_movemask_ps(_mm256_castsi256_ps(_mm256_slli_epi32(found, 31))) << i;
    // The running sum of the widths: within each half, and then across them.
    __m256i sums = _mm256_permutevar8x32_epi32(widths, fields);
    sums = _mm256_add_epi32(sums, _mm256_slli_si256(sums, 4));
    sums = _mm256_add_epi32(sums, _mm256_slli_si256(sums, 8));
    sums = _mm256_add_epi32(sums, _mm256_shuffle_epi32(_mm256_permute2x128_si256(sums, sums, 8), 255));
    ends = _mm256_add_epi32(sums, _mm256_permutevar8x32_epi32(ends, sevens));
    _mm256_storeu_si256((void *)(out->fields + i), fields);
    _mm256_storeu_si256((void *)(out->code_bits + i + 1), ends);
  }
  return passed << (SIFTED_TAGS - count) >> (SIFTED_TAGS - count);
}
#endif

// Sifts the next `count` tags, from 1 to SIFTED_TAGS, and gives a bit for each that got through.
static inline uint64_t sift(const cursor *at, unsigned count, const sieve *ids, sifted *out) {
  out->code_bits[0] = at->code_bit;
#if defined(__x86_64__)
  if (ids->count <= MOST_FILTERED_IDS && __builtin_cpu_supports("avx2")) return sift_by_eights(at, count, ids, out);
#endif
  return sift_singly(at, count, ids, out);
}

#endif
