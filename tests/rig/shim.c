// Preloaded into every node, this moves its wall clock and fails its disk, as the knobs say.
// The monotonic clock is left alone, and so are all files outside the directory $DATA.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>

#include "knobs.h"

// As `Fault` in disks.py.
enum { FULL = 1, WRITES = 2, SYNCS = 4, READS = 8, SLOW_SYNCS = 16, SLOW_READS = 32, FROZEN = 64 };

#define REAL(name) \
    static typeof(name) *real; \
    if (!real) real = dlsym(RTLD_NEXT, #name)
#define FAIL(code) (errno = code, -1)

__attribute__((constructor)) static void begin(void) { map_knobs(); }

int clock_gettime(clockid_t id, struct timespec *time) {
    REAL(clock_gettime);
    int result = real(id, time);
    if (knobs && knobs->skew_ms && id == CLOCK_REALTIME) {
        int64_t ns = time->tv_sec * 1000000000 + time->tv_nsec + knobs->skew_ms * 1000000;
        *time = (struct timespec){ns / 1000000000, ns % 1000000000};
    }
    return result;
}

static int strikes(int fault, int file) {
    if (!knobs || !(knobs->faults & fault) || random() % 100 >= knobs->percent) return 0;
    char link[32], path[512] = {0}, *data = getenv("DATA");
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, data) == path &&
           strstr(path + strlen(data), (char *)knobs->file);
}

static void wait_for_thaw(int file) {
    while (strikes(FROZEN, file)) usleep(10000);
}

// The error of a write that ends at `end`, or 0. A full disk still lets a file be overwritten.
static int write_error(int file, off64_t end) {
    struct stat about;
    wait_for_thaw(file);
    if (strikes(FULL, file) && !fstat(file, &about) && end > about.st_size) return ENOSPC;
    return strikes(WRITES, file) ? EIO : 0;
}

static int read_error(int file) {
    if (strikes(SLOW_READS, file)) usleep(knobs->delay_ms * 1000);
    return strikes(READS, file) ? EIO : 0;
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t at) {
    REAL(pwrite64);
    int error = write_error(file, at + length);
    return error ? FAIL(error) : real(file, bytes, length, at);
}

ssize_t write(int file, const void *bytes, size_t length) {
    REAL(write);
    int error = knobs && !knobs->positioned_only ? write_error(file, INT64_MAX) : 0;
    return error ? FAIL(error) : real(file, bytes, length);
}

ssize_t pread64(int file, void *bytes, size_t length, off64_t at) {
    REAL(pread64);
    int error = knobs && (knobs->page < 0 || at / 4096 == knobs->page) ? read_error(file) : 0;
    return error ? FAIL(error) : real(file, bytes, length, at);
}

ssize_t read(int file, void *bytes, size_t length) {
    REAL(read);
    int error = knobs && !knobs->positioned_only ? read_error(file) : 0;
    return error ? FAIL(error) : real(file, bytes, length);
}

static int flush(int (*real)(int), int file) {
    wait_for_thaw(file);
    if (strikes(SLOW_SYNCS, file)) usleep(knobs->delay_ms * 1000);
    return strikes(SYNCS, file) ? FAIL(EIO) : real(file);
}

int fsync(int file) {
    REAL(fsync);
    return flush(real, file);
}

int fdatasync(int file) {
    REAL(fdatasync);
    return flush(real, file);
}
