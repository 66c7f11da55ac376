// Preloaded into a node, this hides `lost_ns` from all of its clocks, as a hypervisor does that has
// paused a guest. The node reads one clock straight from the vDSO, so the vDSO's entry is redirected.
// That needs x86-64. With $SUSPENDS only the monotonic clock loses it, as on a suspended host.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>

#include "knobs.h"

static long (*real)(long, ...);
static int suspends;

static struct timespec plus(struct timespec time, int64_t by) {
    int64_t ns = time.tv_sec * 1000000000 + time.tv_nsec + by;
    return (struct timespec){ns / 1000000000, ns % 1000000000};
}

static int read_clock(clockid_t id, struct timespec *time) {
    int64_t lost;
    do {
        lost = knobs->lost_ns;
        real(SYS_clock_gettime, id, time);
    } while (lost != knobs->lost_ns);
    if (id == CLOCK_MONOTONIC || (!suspends && (id == CLOCK_BOOTTIME || id == CLOCK_REALTIME)))
        *time = plus(*time, -lost);
    return 0;
}

__attribute__((constructor)) static void begin(void) {
    real = dlsym(RTLD_NEXT, "syscall");
    suspends = getenv("SUSPENDS") != NULL;
    map_knobs();
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
    void *target = read_clock;
    char jump[12] = "\x48\xb8........\xff\xe0"; // mov rax, target; jmp rax
    memcpy(jump + 2, &target, 8);
    if (real(SYS_pwrite64, open("/proc/self/mem", O_RDWR), jump, 12, entry) != 12) abort();
}

// A futex's deadline is absolute, and the kernel's clock has gone on.
long syscall(long number, ...) {
    long a[6];
    struct timespec deadline;
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    va_end(list);
    if (number == SYS_futex && ((int)a[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && a[3]) {
        deadline = plus(*(struct timespec *)a[3], knobs->lost_ns);
        a[3] = (long)&deadline;
    }
    return real(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
