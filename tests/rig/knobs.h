// The settings that knobs.py writes to the file $KNOBS while the node runs.
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile struct {
    int64_t lost_ns, skew_ms, faults, percent, delay_ms, positioned_only, page;
    char file[64];
} *knobs;

static void map_knobs(void) {
    int file = open(getenv("KNOBS"), O_RDONLY);
    if (file < 0) abort();
    knobs = mmap(0, sizeof *knobs, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}
