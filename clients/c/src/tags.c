// Reads a row's tags: all of them, or those that a matcher names.
#include "cursor.h"
#include "internal.h"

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
      page.previous != (uint64_t)PAGE_BLOCK || page.seal != tdm_sum(page.body)) {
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
  return tag->deadline != TIDEMARK_NEVER && tag->deadline <= tidemark_time(view);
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

static bool append_value(tidemark_view *view, const value *tag) {
  if (tag->kind == BYTES) return append(view, &view->text, tag->text);
  if (tag->kind == NIBBLES) {
    char *room = extend(view, &view->text, tag->number);
    for (int64_t i = 0; room && i < tag->number; i++) room[i] = "0123456789.:-,_|"[bits_at(tag->text.data, 4 * i, 4)];
    return room;
  }
  char digits[24], *end = digits + sizeof digits, *start = end;
  uint64_t rest = tag->number < 0 ? -(uint64_t)tag->number : (uint64_t)tag->number;
  for (unsigned place = 0; rest || place <= tag->scale; place++, rest /= 10) {
    if (place && place == tag->scale) *--start = '.';
    *--start = '0' + rest % 10;
  }
  if (tag->number < 0) *--start = '-';
  return append(view, &view->text, (bytes){start, end - start});
}

// Copies the current tag, unless it has expired. Its pointers are set by `finish`, as the text may yet move.
static bool copy_tag(tidemark_view *view, const cursor *at, bytes name, size_t index) {
  value tag;
  if (!cursor_value(at, &tag)) return false;
  if (has_expired(view, &tag)) return true;
  size_t start = view->text.size + name.size;
  tidemark_tag *copy = extend(view, &view->tags, sizeof *copy);
  if (!copy || !append(view, &view->text, name) || !append_value(view, &tag)) return false;
  *copy = (tidemark_tag){{NULL, name.size}, {NULL, view->text.size - start}, tag.deadline, index};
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
      if (!copy_tag(view, &at, at.name, 0)) return false;
    }
  }
  return true;
}

static const wanted *find_wanted(const tidemark_matcher *matcher, const cursor *at) {
  if (!at->id) return bsearch(&at->name, matcher->names, matcher->count, sizeof(wanted), by_bytes);
  for (size_t cell = at->id;; cell++) {
    const wanted *name = matcher->by_id[cell & matcher->mask];
    if (!name || name->id == at->id) return name;
  }
}

static bool match_page(tidemark_view *view, const pages *row, size_t number, tidemark_matcher *matcher) {
  cursor at = {0};
  if (!open_page(view->file, row, number, &at) || !tdm_resolve(matcher, view->file)) return false;
  while (cursor_has_next(&at)) {
    if (!cursor_next(&at)) return false;
    const wanted *name = find_wanted(matcher, &at);
    if (name && !copy_tag(view, &at, name->name, name->index)) return false;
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
    tags[i].name.data = text;
    tags[i].value.data = text + tags[i].name.size;
    text += tags[i].name.size + tags[i].value.size;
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
  tidemark_status status = tdm_verdict(view, sound);
  if (!status) *tags = finish(view);
  // Its ids may have come from memory that was being reused.
  if (status && matcher) matcher->resolved = false;
  return status;
}

tidemark_status tidemark_read(tidemark_view *view, const tidemark_row *row, tidemark_tags *tags) {
  return copy_tags(view, row, NULL, tags);
}

tidemark_status tidemark_match(tidemark_view *view, const tidemark_row *row, tidemark_matcher *matcher,
                               tidemark_tags *tags) {
  return copy_tags(view, row, matcher, tags);
}
