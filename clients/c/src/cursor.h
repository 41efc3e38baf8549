// Steps through plain or packed tags. A packed value is decoded only if it is asked for.
#ifndef TIDEMARK_CURSOR_H
#define TIDEMARK_CURSOR_H

#include "bytes.h"

enum { PLAIN, PAGES, PACKED, PACKED_WITH_TEXT };
enum { TIMED_BIT = 54, MAX_FIELD_BITS = 23 };
enum { MAX_COLUMNS = 8, MAX_WIDTH = 56, MAX_SCALE = 8, TIMED_EMPTY = 9, TIMED_COUNT = 10, TIMED_NUMBER = 11 };

typedef struct {
  enum { BYTES, NIBBLES, NUMBER } kind;
  bytes text;
  int64_t number;  // For nibbles, how many.
  unsigned scale;
  int64_t deadline;
} value;

typedef struct {
  unsigned form;
  bytes rest;  // The plain tags, or the escapes, that are still to come.

  bool timed;
  unsigned left, columns, column_bits, field_bits;
  uint64_t widths, formats;  // A byte for each column.
  const char *bases;
  bytes fields, codes;  // The codes run on through the text.
  uint64_t field_bit, code_bit;

  // The current tag. It has a name here if its id is 0.
  uint32_t id;
  unsigned column;
  bytes name;
  value plain;
} cursor;

static inline unsigned form_of(bytes tags) { return tags.size ? u8(tags.data) & 3 : PLAIN; }

static const uint64_t EACH_BYTE = 0x0101010101010101;

static inline unsigned byte_of(uint64_t word, unsigned place) { return (uint8_t)(word >> 8 * (place % 8)); }

// For each column, where its base ends.
static inline uint64_t base_ends(uint64_t formats) { return (formats >> 4 & 7 * EACH_BYTE) * EACH_BYTE; }

static inline bool cursor_open(cursor *at, bytes tags) {
  bytes part, widths, formats;
  at->form = form_of(tags);
  at->id = at->left = 0;
  at->name = (bytes){0};
  if (at->form == PLAIN) {
    at->rest = tags;
    return take(&at->rest, tags.size > 0, &part);
  }
  if (at->form == PAGES || !take(&tags, 7, &part)) return false;
  uint64_t header = u64(part.data);
  at->columns = low(header >> 2, 3) + 1;
  at->column_bits = (at->columns > 1) + (at->columns > 2) + (at->columns > 4);
  at->field_bits = at->column_bits + low(header >> 5, 5);
  at->left = low(header >> 10, 13);
  at->timed = header >> TIMED_BIT & 1;
  at->field_bit = at->code_bit = 0;
  if (at->field_bits > MAX_FIELD_BITS) return false;
  if (!take(&tags, at->columns, &widths) || !take(&tags, at->columns, &formats)) return false;
  at->widths = u64(widths.data);
  at->formats = u64(formats.data);
  at->bases = tags.data;
  if (!take(&tags, byte_of(base_ends(at->formats), at->columns - 1), &part)) return false;
  at->rest = tags;
  return take(&at->rest, (at->left * at->field_bits + 7) / 8, &at->fields) &&
         take(&at->rest, at->rest.size - low(header >> 38, 15), &at->codes);
}

static inline bool cursor_has_next(const cursor *at) { return at->form == PLAIN ? at->rest.size : at->left; }

static inline bool next_plain(cursor *at) {
  at->plain = (value){.kind = BYTES, .deadline = TIDEMARK_NEVER};
  if (!take_sized(&at->rest, &at->name)) return false;
  if (at->rest.size >= 2 && bits_at(at->rest.data, 0, 16) == 0x0080) {
    bytes marked;
    if (!take(&at->rest, 6, &marked)) return false;
    at->plain.deadline = u32(marked.data + 2);
  }
  return take_sized(&at->rest, &at->plain.text);
}

// Moves to the tag with this field, whose code starts at `code_bit`.
static inline bool cursor_take(cursor *at, uint64_t field) {
  at->column = low(field, at->column_bits);
  at->id = low(field, at->field_bits) >> at->column_bits;
  if (at->column >= at->columns) return false;
  at->code_bit += byte_of(at->widths, at->column);
  return at->id || take_sized(&at->rest, &at->name);
}

static inline bool cursor_next(cursor *at) {
  if (at->form == PLAIN) return next_plain(at);
  uint64_t field = bits_at(at->fields.data, at->field_bit, at->field_bits);
  at->field_bit += at->field_bits;
  at->left--;
  return cursor_take(at, field);
}

static inline bool text_value(const cursor *at, uint64_t code, unsigned scale, value *out) {
  uint64_t back = code >> scale, shape = low(code, scale);
  if (back > at->codes.size) return false;
  bytes text = {at->codes.data + at->codes.size - back, back}, deadline;
  if (shape == 1 && at->timed) {
    if (!take(&text, 4, &deadline)) return false;
    out->deadline = u32(deadline.data);
    return take_sized(&text, &out->text);
  }
  if (shape % 2 == 0) return take(&text, shape / 2, &out->text);
  out->kind = NIBBLES;
  out->number = shape / 2;
  return take(&text, (shape / 2 + 1) / 2, &out->text);
}

static inline bool cursor_value(const cursor *at, value *out) {
  if (at->form == PLAIN) {
    *out = at->plain;
    return true;
  }
  unsigned width = byte_of(at->widths, at->column), format = byte_of(at->formats, at->column), scale = format & 15;
  if (at->code_bit > 8 * at->codes.size || width > MAX_WIDTH) return false;
  uint64_t code = bits_at(at->codes.data, at->code_bit - width, width);
  *out = (value){.kind = BYTES, .deadline = TIDEMARK_NEVER};
  if (at->form == PACKED_WITH_TEXT && at->column == 0) return text_value(at, code, scale, out);
  uint64_t base = bits_at(at->bases + byte_of(base_ends(at->formats) << 8, at->column), 0, 8 * (format >> 4 & 7));
  int64_t n = (base >> 1 ^ -(base & 1)) + code;
  switch (scale) {
    case TIMED_EMPTY:
      out->deadline = n;
      return true;
    case TIMED_COUNT:
      *out = (value){.kind = NUMBER, .number = n & 15, .deadline = n >> 4};
      return true;
    case TIMED_NUMBER:
      *out = (value){.kind = NUMBER, .number = low(n >> 4, 18), .scale = n & 15, .deadline = n >> 22};
      return out->scale <= MAX_SCALE;
    default:
      *out = (value){.kind = NUMBER, .number = n, .scale = scale, .deadline = TIDEMARK_NEVER};
      return scale <= MAX_SCALE;
  }
}

#endif
