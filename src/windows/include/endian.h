#pragma once

// This folder has the few POSIX headers that portable code uses and mingw lacks.
#define htobe64 __builtin_bswap64
#define be64toh __builtin_bswap64
