// A disk with sectors that cannot be read, to preload in brokers.
//
// A read fails with EIO if it touches a byte that the file $BAD_SECTORS names, as "OFFSET PATH" on a line.

#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int file, void *bytes, size_t size, off64_t at) {
    char link[64], path[4096] = {0}, listed[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    FILE *list = readlink(link, path, sizeof path - 1) > 0 ? fopen(getenv("BAD_SECTORS"), "r") : NULL;
    int is_bad = 0;
    for (long long bad; list && fscanf(list, "%lld %4095[^\n]", &bad, listed) == 2;)
        is_bad |= !strcmp(listed, path) && at <= bad && bad < at + (off64_t)size;
    if (list) fclose(list);
    if (!is_bad) return syscall(SYS_pread64, file, bytes, size, at);
    errno = EIO;
    return -1;
}
