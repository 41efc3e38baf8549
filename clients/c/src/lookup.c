// Finds rows: by one key, by many, or all of a shard's.
#include "internal.h"

enum { ROW, TOMBSTONE, PAGED_ROW, NO_KIND };
enum { HASH_BITS = 23, HASH_SHIFT = 41, DISTANCE_BITS = 39 };
// In place of an index: the writer has dropped its rows, to load others.
static const uint64_t EMPTIED = UINT64_C(3) << DISTANCE_BITS;
enum { INDEX, BUCKETS };
enum { BATCH_KEYS = 16, CACHE_LINE = 64, ROW_LINES = 8, PREFETCH_PROBES = 8 };

// A shard's index, or the entries of its buckets.
typedef struct {
  uint64_t offset, count;
  const char *words;
} array;

static uint32_t shard_of(uint64_t hash) { return hash >> 52; }
static unsigned kind_of(uint64_t slot) { return slot >> DISTANCE_BITS & 3; }
static uint64_t place_of(uint64_t hash, const array *in) { return low(hash, HASH_BITS) * in->count >> HASH_BITS; }
static uint64_t next_place(uint64_t place, const array *in) { return place + 1 == in->count ? 0 : place + 1; }
static uint64_t target_of(uint64_t own, uint64_t slot) { return low(own + 8 * low(slot, DISTANCE_BITS), OFFSET_BITS); }
static bool has_hash(uint64_t slot, uint64_t hash) { return slot >> HASH_SHIFT == low(hash, HASH_BITS); }
static bool is_held(const tidemark_view *view, uint32_t shard) { return view->state[GROUPS] >> shard / 64 & 1; }

static const char *entry_of(const tidemark_view *view, uint32_t shard) {
  return view->file->base + AT_DIRECTORIES + 16 * (view->state[DIRECTORY] % 8 * TIDEMARK_SHARDS + shard);
}

static inline bool open_array(tidemark_view *view, uint32_t shard, unsigned which, array *out) {
  mapping *file = view->file;
  uint64_t word = unscramble(acquire64(entry_of(view, shard) + 8 * which)) ^ shard;
  uint64_t offset = target_of(0, word), count = word >> HASH_SHIFT;
  *out = (array){0};
  if (!word) return true;
  if (!count || kind_of(word) || !covers(file, offset, BLOCK_HEADER + 8 * count)) {
    view->emptied = word == EMPTIED;
    return false;
  }
  *out = (array){offset, count, file->base + offset + BLOCK_HEADER};
  return true;
}

static uint64_t slot_at(const array *index, uint64_t place) {
  uint64_t word = acquire64(index->words + 8 * place) ^ index->count * K;
  return word ^ (low(word, HASH_SHIFT) * K >> HASH_SHIFT << HASH_SHIFT);
}

static uint64_t bucket_at(const array *buckets, uint64_t place, size_t *size) {
  uint64_t entry = acquire64(buckets->words + 8 * place) * K_INVERSE;
  *size = entry >> OFFSET_BITS;
  return low(buckets->offset + entry, OFFSET_BITS);
}

// Inlined by force, as GCC drops calls to a function that only prefetches.
static inline __attribute__((always_inline)) void prefetch_row(const mapping *file, uint64_t offset) {
#pragma GCC unroll 16
  for (size_t i = 0; i < ROW_LINES; i++) __builtin_prefetch((void *)((uintptr_t)file->base + offset + CACHE_LINE * i));
}

// A search often runs on into the next cache line.
static inline __attribute__((always_inline)) void prefetch_slots(const array *in, uint64_t hash) {
  uintptr_t first = (uintptr_t)in->words + 8 * place_of(hash, in);
  __builtin_prefetch((void *)first);
  __builtin_prefetch((void *)(first + CACHE_LINE / 2));
}

static inline bool read_image(mapping *file, uint64_t own, uint64_t slot, uint32_t shard, block *image) {
  return read_block(file, target_of(own, slot), image) && image->shard == shard &&
         !((image->previous ^ slot) >> HASH_SHIFT) && kind_of(slot) != NO_KIND && kind_of(image->previous) != NO_KIND;
}

// Checks an image's seal, and splits it.
static bool unseal(const block *image, uint64_t slot, bytes *key, bytes *tags) {
  bytes sealed = *tags = image->body;
  if (!take_sized(tags, key)) return false;
  if (kind_of(slot) == PAGED_ROW && tags->size) sealed.size -= tags->size - 1;
  return image->seal == (checksum(sealed) ^ (uint64_t)kind_of(slot) << DISTANCE_BITS);
}

typedef enum { DAMAGED, MISSING, DELETED, FOUND } outcome;

static outcome image_of_view(const tidemark_view *view, block image, uint64_t slot, bytes *tags) {
  while (image.born > view->state[STEP]) {
    uint64_t later = image.born;
    bytes key;
    slot = image.previous;
    if (!low(slot, DISTANCE_BITS)) return MISSING;
    if (!read_image(view->file, image.offset, slot, image.shard, &image) || image.born >= later) return DAMAGED;
    if (image.born <= view->state[STEP] && !unseal(&image, slot, &key, tags)) return DAMAGED;
  }
  return kind_of(slot) == TOMBSTONE ? DELETED : FOUND;
}

static outcome search_index(tidemark_view *view, uint64_t hash, bytes key, bytes *tags) {
  uint32_t shard = shard_of(hash);
  array index;
  block image;
  if (!open_array(view, shard, INDEX, &index)) return DAMAGED;
  prefetch_slots(&index, hash);
  uint64_t passed = 0;
  for (uint64_t place = place_of(hash, &index); passed < index.count; passed++, place = next_place(place, &index)) {
    uint64_t slot = slot_at(&index, place);
    if (!slot) break;
    if (!has_hash(slot, hash)) continue;
    prefetch_row(view->file, target_of(index.offset, slot));
    bytes other;
    if (!read_image(view->file, index.offset, slot, shard, &image) || !unseal(&image, slot, &other, tags)) {
      return DAMAGED;
    }
    if (equal(key, other)) return image_of_view(view, image, slot, tags);
  }
  // One of the slots that were passed may be the key's own, damaged.
  for (uint64_t place = place_of(hash, &index); passed > 0; passed--, place = next_place(place, &index)) {
    if (!read_image(view->file, index.offset, slot_at(&index, place), shard, &image)) return DAMAGED;
  }
  return MISSING;
}

static bool open_bucket(mapping *file, const array *buckets, uint64_t place, uint32_t shard, bytes *rows) {
  size_t size;
  uint64_t start = bucket_at(buckets, place, &size);
  if (size < 8 || !covers(file, start, size)) return false;
  prefetch_row(file, start);
  *rows = (bytes){file->base + start + 8, size - 8};
  return u64(file->base + start) == mix(checksum(*rows), (buckets->count << HASH_BITS | place) << 16 | shard);
}

static bool take_small_row(bytes *rows, bytes *key, bytes *tags) {
  return take_sized(rows, tags) && take_sized(tags, key);
}

static outcome search_buckets(tidemark_view *view, uint64_t hash, bytes key, bytes *tags) {
  array buckets;
  bytes rows, other;
  if (!open_array(view, shard_of(hash), BUCKETS, &buckets)) return DAMAGED;
  if (!buckets.count) return MISSING;
  if (!open_bucket(view->file, &buckets, place_of(hash, &buckets), shard_of(hash), &rows)) return DAMAGED;
  while (rows.size) {
    if (!take_small_row(&rows, &other, tags)) return DAMAGED;
    if (equal(key, other)) return FOUND;
  }
  return MISSING;
}

static tidemark_status find(tidemark_view *view, uint64_t hash, bytes key, tidemark_row *row) {
  *row = (tidemark_row){0};
  if (!view->open) return TIDEMARK_EXPIRED;
  if (!is_held(view, shard_of(hash))) return TIDEMARK_NOT_HELD;
  bytes tags = {0};
  outcome result = search_index(view, hash, key, &tags);
  if (result == MISSING) result = search_buckets(view, hash, key, &tags);
  bool live = false;
  tidemark_status status = verdict(view, result == FOUND ? tdm_is_live(view, tags, &live) : result != DAMAGED);
  if (!status && live) *row = (tidemark_row){true, tags.size, tags.data - view->file->base, view->opening};
  return status;
}

HOT tidemark_status tidemark_get(tidemark_view *view, const void *key, size_t size, tidemark_row *row) {
  return find(view, tdm_xxh3((bytes){key, size}), (bytes){key, size}, row);
}

static inline __attribute__((always_inline)) void prefetch_likely_row(const mapping *file, uint64_t hash,
                                                                      const array arrays[2]) {
  const array *index = &arrays[INDEX], *buckets = &arrays[BUCKETS];
  uint64_t place = place_of(hash, index);
  for (size_t probe = 0; index->count && probe < PREFETCH_PROBES; probe++, place = next_place(place, index)) {
    uint64_t slot = slot_at(index, place);
    if (has_hash(slot, hash)) prefetch_row(file, target_of(index->offset, slot));
    if (!slot || has_hash(slot, hash)) break;
  }
  size_t size;
  if (buckets->count) prefetch_row(file, bucket_at(buckets, place_of(hash, buckets), &size));
}

// Each lookup is a chain of three loads. Taken a link at a time for all keys, their cache misses overlap.
static tidemark_status find_batch(tidemark_view *view, const bytes *keys, size_t count, tidemark_row *rows) {
  uint64_t hashes[BATCH_KEYS];
  array arrays[BATCH_KEYS][2];
  for (size_t i = 0; i < count; i++) {
    hashes[i] = tdm_xxh3(keys[i]);
    __builtin_prefetch(entry_of(view, shard_of(hashes[i])));
  }
  for (size_t i = 0; i < count; i++) {
    for (unsigned which = INDEX; which <= BUCKETS; which++) {
      array *in = &arrays[i][which];
      if (open_array(view, shard_of(hashes[i]), which, in) && in->count) prefetch_slots(in, hashes[i]);
    }
  }
  for (size_t i = 0; i < count; i++) prefetch_likely_row(view->file, hashes[i], arrays[i]);
  tidemark_status status = TIDEMARK_OK;
  for (size_t i = 0; i < count && !status; i++) status = find(view, hashes[i], keys[i], &rows[i]);
  return status;
}

HOT tidemark_status tidemark_get_all(tidemark_view *view, const tidemark_bytes *keys, size_t count,
                                     tidemark_row *rows) {
  tidemark_status status = view->open ? TIDEMARK_OK : TIDEMARK_EXPIRED;
  for (size_t i = 0; i < count && !status; i += BATCH_KEYS) {
    status = find_batch(view, keys + i, count - i < BATCH_KEYS ? count - i : BATCH_KEYS, rows + i);
  }
  if (status && count) memset(rows, 0, count * sizeof *rows);
  return status;
}

static bool list_key(tidemark_view *view, bytes key) {
  tidemark_entry *entry = extend(view, &view->entries, sizeof *entry);
  if (entry) entry->key.size = key.size;
  return entry && append(view, &view->keys, key);
}

// Lists every key that may have a row. Rows move from the index to the buckets, so in this order none is missed.
static bool list_keys(tidemark_view *view, uint32_t shard) {
  array index, buckets;
  bytes rows, key, tags;
  if (!open_array(view, shard, INDEX, &index)) return false;
  for (uint64_t place = 0; place < index.count; place++) {
    uint64_t slot = slot_at(&index, place);
    block image;
    if (!slot) continue;
    if (!read_image(view->file, index.offset, slot, shard, &image)) return false;
    if (!unseal(&image, slot, &key, &tags) || !list_key(view, key)) return false;
  }
  if (!open_array(view, shard, BUCKETS, &buckets)) return false;
  for (uint64_t place = 0; place < buckets.count; place++) {
    if (!open_bucket(view->file, &buckets, place, shard, &rows)) return false;
    while (rows.size) {
      if (!take_small_row(&rows, &key, &tags) || !list_key(view, key)) return false;
    }
  }
  return true;
}

tidemark_status tidemark_scan(tidemark_view *view, uint32_t shard, tidemark_entries *out) {
  *out = (tidemark_entries){0};
  if (shard >= TIDEMARK_SHARDS) return TIDEMARK_INVALID;
  if (!view->open) return TIDEMARK_EXPIRED;
  if (!is_held(view, shard)) return TIDEMARK_NOT_HELD;
  view->entries.size = view->keys.size = 0;
  tidemark_status status = verdict(view, list_keys(view, shard));
  tidemark_entry *entries = (tidemark_entry *)view->entries.data;
  size_t listed = view->entries.size / sizeof *entries, count = 0;
  if (status || !listed) return status;
  for (size_t i = 0, start = 0; i < listed; start += entries[i++].key.size) {
    entries[i].key.data = view->keys.data + start;
  }
  qsort(entries, listed, sizeof *entries, by_bytes);
  for (size_t i = 0; i < listed; i++) {
    tidemark_entry entry = {.key = entries[i].key};
    if (count && equal(entries[count - 1].key, entry.key)) continue;
    status = find(view, tdm_xxh3(entry.key), entry.key, &entry.row);
    if (status) return status;
    if (entry.row.exists) entries[count++] = entry;
  }
  *out = (tidemark_entries){entries, count};
  return TIDEMARK_OK;
}
