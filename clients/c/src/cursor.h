// Steps through plain or packed tags. A packed value is decoded only if it is asked for.
#ifndef TIDEMARK_CURSOR_H
#define TIDEMARK_CURSOR_H

#include "bytes.h"

enum { PLAIN, PAGES, PACKED, PACKED_WITH_TEXT };
enum { TIMED_BIT = 54 };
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
  uint8_t widths[MAX_COLUMNS], scales[MAX_COLUMNS];
  uint64_t bases[MAX_COLUMNS];
  bytes fields, codes;  // The codes run on through the text.
  uint64_t field_bit, code_bit;

  // The current tag. It has a name here if its id is 0.
  uint32_t id;
  unsigned column;
  bytes name;
  value plain;
} cursor;

static inline unsigned form_of(bytes tags) { return tags.size ? u8(tags.data) & 3 : PLAIN; }

static inline bool cursor_open(cursor *at, bytes tags) {
  bytes part, widths, formats;
  at->form = form_of(tags);
  at->id = at->left = 0;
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
  if (!take(&tags, at->columns, &widths) || !take(&tags, at->columns, &formats)) return false;
  for (unsigned i = 0; i < at->columns; i++) {
    unsigned format = u8(formats.data + i);
    at->widths[i] = u8(widths.data + i);
    at->scales[i] = format & 15;
    if (at->widths[i] > MAX_WIDTH || !take(&tags, format >> 4 & 7, &part)) return false;
    uint64_t zigzag = bits_at(part.data, 0, 8 * part.size);
    at->bases[i] = zigzag >> 1 ^ -(zigzag & 1);
  }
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

static inline bool cursor_next(cursor *at) {
  if (at->form == PLAIN) return next_plain(at);
  uint64_t field = bits_at(at->fields.data, at->field_bit, at->field_bits);
  at->field_bit += at->field_bits;
  at->left--;
  at->column = low(field, at->column_bits);
  at->id = field >> at->column_bits;
  if (at->column >= at->columns) return false;
  at->code_bit += at->widths[at->column];
  return at->id || take_sized(&at->rest, &at->name);
}

static inline bool text_value(const cursor *at, uint64_t code, value *out) {
  uint64_t back = code >> at->scales[0], shape = low(code, at->scales[0]);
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
  if (at->code_bit > 8 * at->codes.size) return false;
  unsigned width = at->widths[at->column], scale = at->scales[at->column];
  uint64_t code = bits_at(at->codes.data, at->code_bit - width, width);
  *out = (value){.kind = BYTES, .deadline = TIDEMARK_NEVER};
  if (at->form == PACKED_WITH_TEXT && at->column == 0) return text_value(at, code, out);
  int64_t n = at->bases[at->column] + code;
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
