// Moves a process's time of day on by SECONDS_AHEAD. Preloaded by the tests of wrong clocks.
// With FILES_TOO, the file system agrees with it. With RESTARTED, its machine has been started afresh.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>

#define BILLION 1000000000LL

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int failed = real(clock, time);
    if (!failed && clock == CLOCK_REALTIME) {
        long long ahead = atof(getenv("SECONDS_AHEAD")) * BILLION;
        long long nanoseconds = time->tv_sec * BILLION + time->tv_nsec + ahead;
        *time = (struct timespec){nanoseconds / BILLION, nanoseconds % BILLION};
    }
    return failed;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (getenv("RESTARTED") && strstr(path, "random/boot_id")) path = "/proc/sys/kernel/random/uuid";
    int file = openat(AT_FDCWD, path, flags, mode);
    if (file >= 0 && getenv("FILES_TOO") && strstr(path, "/clock.draft-")) {
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now);
        futimens(file, (struct timespec[]){now, now});
    }
    return file;
}
