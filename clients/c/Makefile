# Builds libtidemark.a, libtidemark.so and the example, into OUT.
OUT = .
PREFIX ?= /usr/local
CFLAGS ?= -O2 -g
FLAGS = -std=c11 -D_GNU_SOURCE -pthread -I. -Wall -Wextra -Wshadow -Wstrict-prototypes $(CFLAGS)
SOURCES = $(wildcard src/*.c)
HEADERS = tidemark.h $(wildcard src/*.h)
OBJECTS = $(SOURCES:src/%.c=$(OUT)/%.o)

.PHONY: all install lint clean
all: $(OUT)/libtidemark.a $(OUT)/libtidemark.so $(OUT)/example

$(OUT)/%.o: src/%.c $(HEADERS)
	$(CC) $(FLAGS) -fPIC -c $< -o $@

$(OUT)/libtidemark.a: $(OBJECTS)
	$(AR) rcs $@ $^

$(OUT)/libtidemark.so: $(OBJECTS)
	$(CC) $(FLAGS) $(LDFLAGS) -shared $^ -o $@

$(OUT)/example: example.c $(OUT)/libtidemark.a
	$(CC) $(FLAGS) $(LDFLAGS) $^ -o $@

$(OUT)/driver: test/driver.c $(SOURCES) $(HEADERS)
	$(CC) $(FLAGS) -O1 -fsanitize=address,undefined -fno-sanitize-recover=all -no-pie $< $(SOURCES) -o $@

$(OUT)/versus-lmdb: bench/versus_lmdb.c $(OUT)/libtidemark.a
	$(CC) $(FLAGS) $(LDFLAGS) $^ -llmdb -o $@

install: all
	install -D -m 644 -t $(DESTDIR)$(PREFIX)/include tidemark.h
	install -D -m 644 -t $(DESTDIR)$(PREFIX)/lib $(OUT)/libtidemark.a $(OUT)/libtidemark.so

lint:
	clang-format --dry-run --Werror $(wildcard *.c */*.c) $(HEADERS)
	for file in $(wildcard *.c */*.c); do $(CC) $(FLAGS) -Werror -S $$file -o - >/dev/null || exit; done

clean:
	$(RM) $(OBJECTS) $(addprefix $(OUT)/,libtidemark.a libtidemark.so example driver versus-lmdb)
