// LD_PRELOAD fault injector. $FAULT_FILE holds three int64 values: the wall clock offset in ms, the
// delay before each pwrite in us, and whether the next pwrite stores random sectors and kills the process.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile int64_t *faults;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
__attribute__((constructor)) static void map_faults(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    faults = mmap(0, 24, PROT_READ, MAP_SHARED, open(getenv("FAULT_FILE"), O_RDONLY), 0);
    srand(getpid());
}
int clock_gettime(clockid_t id, struct timespec *time) {
    if (!faults) return syscall(SYS_clock_gettime, id, time);
    int result = real_clock_gettime(id, time);
    if (id == CLOCK_REALTIME) time->tv_sec += faults[0] / 1000;
    return result;
}
ssize_t pwrite64(int file, const void *data, size_t size, off_t offset) {
    if (faults[1]) usleep(faults[1]);
    if (faults[2]) {
        for (size_t start = 0; start + 4096 <= size; start += 4096)
            if (rand() % 2) syscall(SYS_pwrite64, file, (const char *)data + start, 4096, offset + start);
        kill(getpid(), SIGKILL);
        for (;;) pause();
    }
    return syscall(SYS_pwrite64, file, data, size, offset);
}
