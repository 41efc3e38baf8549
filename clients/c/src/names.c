// The dictionary of tag names, and matchers, which remember their names' ids.
#include "internal.h"

enum { ID_BITS = 20 };

bool tdm_dictionary(mapping *file, block *out) {
  uint64_t offset = unscramble(acquire64(file->base + AT_DICTIONARY));
  return !(offset >> OFFSET_BITS) && read_block(file, offset, out) && out->previous == (uint64_t)DICTIONARY_BLOCK &&
         out->shard <= ID_BITS && (size_t)12 << out->shard <= out->body.size;
}

static bool read_entry(const block *dictionary, uint32_t id, uint32_t *cell, bytes *name) {
  size_t room = (size_t)1 << dictionary->shard;
  if (id >= room) return false;
  size_t distance = acquire32(dictionary->body.data + 8 * room + 4 * id);
  bytes rest = dictionary->body, before, checks;
  if (!take(&rest, distance - BLOCK_HEADER, &before) || !take(&rest, 8, &checks) || !take_sized(&rest, name)) {
    return false;
  }
  *cell = u32(checks.data);
  return u32(checks.data + 4) == (uint32_t)(tdm_xxh3(*name) >> 31 ^ id);
}

bool tdm_name_of(const block *dictionary, uint32_t id, bytes *name) {
  uint32_t cell;
  return read_entry(dictionary, id, &cell, name);
}

bool tdm_id_of(const block *dictionary, bytes name, uint32_t *id) {
  uint64_t hash = tdm_xxh3(name), cells = UINT64_C(2) << dictionary->shard;
  for (uint64_t tried = 0; tried < cells; tried++) {
    uint32_t cell = acquire32(dictionary->body.data + 4 * ((hash + tried) & (cells - 1))) ^ (uint32_t)SALT, copy;
    bytes other;
    *id = low(cell, ID_BITS);
    if (!cell) return true;
    if (!read_entry(dictionary, *id, &copy, &other) || copy != cell) return false;
    if (equal(name, other)) return true;
  }
  return false;
}

tidemark_status tidemark_matcher_new(const tidemark_bytes *names, size_t count, tidemark_matcher **out) {
  *out = NULL;
  size_t size = 0, cells = 64;
  for (size_t i = 0; i < count; i++) size += names[i].size;
  // Sparse, as most of a row's tags are not wanted.
  while (cells < 16 * count) cells *= 2;
  size_t sieve_size = cells < 4096 ? 16 * cells : 65536;
  tidemark_matcher *matcher = malloc(sizeof *matcher);
  if (!matcher) return TIDEMARK_SYSTEM;
  *matcher = (tidemark_matcher){.names = calloc(count + 1, sizeof(wanted)),
                                .count = count,
                                .text = malloc(size + 1),
                                .by_id = calloc(cells, sizeof(wanted *)),
                                .mask = cells - 1,
                                .ids = {.cells = malloc(sieve_size), .mask = sieve_size - 1}};
  if (!matcher->names || !matcher->text || !matcher->by_id || !matcher->ids.cells) {
    tidemark_matcher_free(matcher);
    return TIDEMARK_SYSTEM;
  }
  char *text = matcher->text;
  for (size_t i = 0; i < count; text += names[i++].size) {
    if (names[i].size) memcpy(text, names[i].data, names[i].size);
    matcher->names[i] = (wanted){.name = {text, names[i].size}, .index = i};
    matcher->endings[ending_of(names[i])] = true;
  }
  qsort(matcher->names, count, sizeof(wanted), by_bytes);
  for (size_t i = 1; i < count; i++) {
    if (equal(matcher->names[i - 1].name, matcher->names[i].name)) {
      tidemark_matcher_free(matcher);
      return TIDEMARK_INVALID;
    }
  }
  *out = matcher;
  return TIDEMARK_OK;
}

void tidemark_matcher_free(tidemark_matcher *matcher) {
  if (!matcher) return;
  free(matcher->names);
  free(matcher->text);
  free(matcher->by_id);
  free(matcher->ids.cells);
  free(matcher);
}

bool tdm_resolve(tidemark_matcher *matcher, mapping *file, uint64_t era, uint64_t stamp) {
  bool keeps_ids = ids_hold(matcher, file, era);
  matcher->resolved = matcher->lacks_ids = false;
  block dictionary;
  if (!tdm_dictionary(file, &dictionary)) return false;
  memset(matcher->by_id, 0, (matcher->mask + 1) * sizeof(wanted *));
  sieve_clear(&matcher->ids);
  sieve_add(&matcher->ids, 0);
  for (wanted *name = matcher->names; name < matcher->names + matcher->count; name++) {
    if (!(keeps_ids && name->id) && !tdm_id_of(&dictionary, name->name, &name->id)) return false;
    if (!name->id) {
      matcher->lacks_ids = true;
      continue;
    }
    sieve_add(&matcher->ids, name->id);
    size_t cell = name->id;
    while (matcher->by_id[cell & matcher->mask]) cell++;
    matcher->by_id[cell & matcher->mask] = name;
  }
  matcher->file_id = file->id;
  matcher->era = era;
  matcher->stamp = stamp;
  matcher->resolved = true;
  return true;
}
