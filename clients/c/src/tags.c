// Reads a row's tags: all of them, or those that a matcher names.
#include "cursor.h"
#include "internal.h"
#include "sift.h"

// A row's tags as a series of pages. A row that is not in pages is its own only one.
typedef struct {
  bytes tags;
  uint64_t list;  // The offset of its list, or 0.
  size_t count;
} pages;

static bool open_pages(const mapping *file, bytes tags, pages *out) {
  *out = (pages){tags, 0, 1};
  if (form_of(tags) != PAGES) return true;
  uint64_t start = tags.data - file->base, end = start + tags.size;
  out->list = (start + 8) / 8 * 8;
  out->count = (end - out->list) / 8 - 1;
  return out->list + 8 <= end;
}

static bool read_page(mapping *file, const pages *row, size_t number, bytes *first_name, bytes *tags) {
  *tags = row->tags;
  *first_name = (bytes){0};
  if (!row->list) return true;
  uint64_t word = acquire64(file->base + row->list + 8 * (number + 1)), distance = low(word, OFFSET_BITS);
  block page;
  bytes key_hash;
  if ((word ^ (distance + 1) * K) >> OFFSET_BITS ||
      !read_block(file, low(row->list + distance, OFFSET_BITS) / 2 * 2, &page) ||
      page.previous != (uint64_t)PAGE_BLOCK || page.seal != checksum(page.body)) {
    return false;
  }
  *tags = page.body;
  return take(tags, 8, &key_hash) && take_sized(tags, first_name);
}

static bool open_page(mapping *file, const pages *row, size_t number, cursor *at) {
  bytes first_name, tags;
  return read_page(file, row, number, &first_name, &tags) && cursor_open(at, tags);
}

// Moves `number` on to the last page that starts at or before the name.
static bool seek_page(mapping *file, const pages *row, bytes name, size_t *number) {
  for (size_t end = row->count; end - *number > 1;) {
    size_t middle = (*number + end) / 2;
    bytes first_name, tags;
    if (!read_page(file, row, middle, &first_name, &tags)) return false;
    if (compare(first_name, name) <= 0) {
      *number = middle;
    } else {
      end = middle;
    }
  }
  return true;
}

static bool has_expired(tidemark_view *view, const value *tag) {
  return tag->deadline != TIDEMARK_NEVER && tag->deadline <= (view->time >= 0 ? view->time : tidemark_time(view));
}

bool tdm_is_live(tidemark_view *view, bytes tags, bool *live) {
  *live = true;
  if (form_of(tags) >= PACKED && tags.size >= 7 && !bits_at(tags.data, TIMED_BIT, 1)) return true;
  pages row;
  if (!open_pages(view->file, tags, &row)) return false;
  for (size_t number = 0; number < row.count; number++) {
    cursor at = {0};
    if (!open_page(view->file, &row, number, &at)) return false;
    while (cursor_has_next(&at)) {
      value tag;
      if (!cursor_next(&at) || !cursor_value(&at, &tag)) return false;
      *live = !has_expired(view, &tag);
      if (*live) return true;
    }
  }
  return true;
}

// The eight digits of a number below 10^8, the first in the lowest byte.
static uint64_t eight_digits(uint64_t number) {
  uint64_t fours = number / 10000 | number % 10000 << 32;
  uint64_t hundreds = fours * 10486 >> 20 & 0x0000007F0000007F;
  uint64_t twos = hundreds | (fours - 100 * hundreds) << 16;
  uint64_t tens = twos * 103 >> 10 & 0x000F000F000F000F;
  return tens | (twos - 10 * tens) << 8;
}

// Prints a number below 10^8 with at least so many digits, and returns its end. It writes 8 bytes.
static char *print_group(char *to, uint64_t number, unsigned least) {
  uint64_t digits = eight_digits(number);
  unsigned zeros = __builtin_ctzll(digits | UINT64_C(1) << 8 * (8 - least)) / 8;
  digits = (digits | '0' * EACH_BYTE) >> 8 * zeros;
  memcpy(to, &digits, 8);
  return to + 8 - zeros;
}

// Inlined, it is taken for cold code, and its divisions are made as written.
__attribute__((noinline)) static char *print_number(char *to, int64_t number, unsigned scale) {
  static const uint64_t POWERS[] = {1, 10, 100, 1000, 10000, 100000, 1000000, 10000000, 100000000};
  const uint64_t group = POWERS[8];
  *to = '-';
  to += number < 0;
  uint64_t all = number < 0 ? -(uint64_t)number : (uint64_t)number, whole = scale ? all / POWERS[scale] : all;
  if (whole < group) {
    to = print_group(to, whole, 1);
  } else {
    if (whole >= group * group) to = print_group(to, whole / group / group, 1);
    to = print_group(to, whole / group % group, whole >= group * group ? 8 : 1);
    to = print_group(to, whole % group, 8);
  }
  *to = '.';
  return scale ? print_group(to + 1, all - whole * POWERS[scale], scale) : to;
}

static bool append_value(tidemark_view *view, const value *tag) {
  if (tag->kind == BYTES) return append(view, &view->text, tag->text);
  if (tag->kind == NIBBLES) {
    char *room = extend(view, &view->text, tag->number);
    for (int64_t i = 0; room && i < tag->number; i++) room[i] = "0123456789.:-,_|"[bits_at(tag->text.data, 4 * i, 4)];
    return room;
  }
  enum { ROOM = 32 };
  char *room = extend(view, &view->text, ROOM);
  if (room) view->text.size = print_number(room, tag->number, tag->scale) - view->text.data;
  return room;
}

// Copies the current tag's value, unless it has expired. `finish` sets what is NULL, as the text may yet move.
static bool copy_tag(tidemark_view *view, const cursor *at, const wanted *name) {
  value tag;
  if (!cursor_value(at, &tag)) return false;
  if (has_expired(view, &tag)) return true;
  tidemark_tag *copy = extend(view, &view->tags, sizeof *copy);
  if (!copy || !(name || append(view, &view->text, at->name))) return false;
  size_t start = view->text.size;
  if (!append_value(view, &tag)) return false;
  *copy = (tidemark_tag){name ? name->name : (bytes){NULL, at->name.size},
                         {NULL, view->text.size - start},
                         tag.deadline,
                         name ? name->index : 0};
  return true;
}

static bool copy_all(tidemark_view *view, const pages *row) {
  for (size_t number = 0; number < row->count; number++) {
    cursor at = {0};
    block dictionary = {0};
    if (!open_page(view->file, row, number, &at)) return false;
    while (cursor_has_next(&at)) {
      if (!cursor_next(&at)) return false;
      if (at.id && !dictionary.offset && !tdm_dictionary(view->file, &dictionary)) return false;
      if (at.id && !tdm_name_of(&dictionary, at.id, &at.name)) return false;
      if (!copy_tag(view, &at, NULL)) return false;
    }
  }
  return true;
}

static const wanted *find_wanted(const tidemark_matcher *matcher, uint32_t id, bytes spelled) {
  if (!id && !matcher->endings[ending_of(spelled)]) return NULL;
  if (!id) return bsearch(&spelled, matcher->names, matcher->count, sizeof(wanted), by_bytes);
  for (size_t cell = id;; cell++) {
    const wanted *name = matcher->by_id[cell & matcher->mask];
    if (!name || name->id == id) return name;
  }
}

static bool copy_if_wanted(tidemark_view *view, const cursor *at, const tidemark_matcher *matcher) {
  const wanted *name = find_wanted(matcher, at->id, at->name);
  return !name || copy_tag(view, at, name);
}

static bool match_page(tidemark_view *view, const pages *row, size_t number, tidemark_matcher *matcher) {
  cursor at;
  if (!open_page(view->file, row, number, &at) || !resolve(matcher, view->file)) return false;
  while (at.form == PLAIN && cursor_has_next(&at)) {
    if (!cursor_next(&at) || !copy_if_wanted(view, &at, matcher)) return false;
  }
  while (at.form != PLAIN && cursor_has_next(&at)) {
    sifted tags;
    unsigned count = at.left < SIFTED_TAGS ? at.left : SIFTED_TAGS;
    for (uint64_t passed = sift(&at, count, &matcher->ids, &tags); passed; passed &= passed - 1) {
      unsigned i = __builtin_ctzll(passed);
      at.code_bit = tags.code_bits[i];
      if (!cursor_take(&at, tags.fields[i]) || !copy_if_wanted(view, &at, matcher)) return false;
    }
    at.left -= count;
    at.field_bit += count * at.field_bits;
    at.code_bit = tags.code_bits[count];
  }
  return true;
}

static bool copy_matches(tidemark_view *view, const pages *row, tidemark_matcher *matcher) {
  // A search reads several pages for each name, so it pays only if there are many more of them.
  if (row->count <= 8 * matcher->count) {
    for (size_t number = 0; number < row->count; number++) {
      if (!match_page(view, row, number, matcher)) return false;
    }
    return true;
  }
  for (size_t i = 0, number = 0, done = SIZE_MAX; i < matcher->count; i++, done = number) {
    if (!seek_page(view->file, row, matcher->names[i].name, &number)) return false;
    if (number != done && !match_page(view, row, number, matcher)) return false;
  }
  return true;
}

static tidemark_tags finish(tidemark_view *view) {
  tidemark_tag *tags = (tidemark_tag *)view->tags.data;
  size_t count = view->tags.size / sizeof *tags;
  const char *text = view->text.data;
  for (size_t i = 0; i < count; i++) {
    if (!tags[i].name.data) {
      tags[i].name.data = text;
      text += tags[i].name.size;
    }
    tags[i].value.data = text;
    text += tags[i].value.size;
  }
  return (tidemark_tags){tags, count};
}

static tidemark_status copy_tags(tidemark_view *view, const tidemark_row *row, tidemark_matcher *matcher,
                                 tidemark_tags *tags) {
  *tags = (tidemark_tags){0};
  if (!row->exists) return TIDEMARK_INVALID;
  if (!view->open || row->opening != view->opening) return TIDEMARK_EXPIRED;
  view->tags.size = view->text.size = 0;
  pages all;
  bool sound = open_pages(view->file, (bytes){view->file->base + row->offset, row->size}, &all) &&
               (matcher ? copy_matches(view, &all, matcher) : copy_all(view, &all));
  tidemark_status status = verdict(view, sound);
  if (!status) *tags = finish(view);
  // Its ids may have come from memory that was being reused.
  if (status && matcher) matcher->resolved = false;
  return status;
}

tidemark_status tidemark_read(tidemark_view *view, const tidemark_row *row, tidemark_tags *tags) {
  return copy_tags(view, row, NULL, tags);
}

HOT tidemark_status tidemark_match(tidemark_view *view, const tidemark_row *row, tidemark_matcher *matcher,
                                   tidemark_tags *tags) {
  return copy_tags(view, row, matcher, tags);
}

ptrdiff_t tidemark_floats(tidemark_bytes packed, float *into, size_t room) {
  if (packed.size % sizeof *into) return -1;
  size_t count = packed.size / sizeof *into;
  if (count && count <= room) memcpy(into, packed.data, packed.size);
  return count;
}
