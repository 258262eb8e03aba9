/* Preloaded into a server, this makes /proc/meminfo speak of a small machine.
 *
 * The file that $SMALL_MACHINE names has the machine's memory in KiB, and then the ids of the
 * processes that share it.
 *
 * If there is a folder of that name with ".root" added, it has the files of their control group.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static long own_kib(long process) {
    char path[64];
    long resident = 0, shared = 0;
    snprintf(path, sizeof path, "/proc/%ld/statm", process);
    FILE *pages = fopen(path, "re");
    if (!pages) return 0;
    if (fscanf(pages, "%*d %ld %ld", &resident, &shared) != 2) resident = shared;
    fclose(pages);
    return (resident - shared) * getpagesize() / 1024;
}

static int describe(FILE *machine) {
    long left_kib = 0, process;
    if (fscanf(machine, "%ld", &left_kib) != 1) abort();
    while (fscanf(machine, "%ld", &process) == 1) left_kib -= own_kib(process);
    fclose(machine);
    int text = memfd_create("meminfo", MFD_CLOEXEC);
    dprintf(text, "MemAvailable: %ld kB\n", left_kib > 0 ? left_kib : 0);
    lseek(text, 0, SEEK_SET);
    return text;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    char moved[4096];
    if (strstr(path, "/cgroup")) {
        int end = snprintf(moved, sizeof moved, "%s.root", getenv("SMALL_MACHINE"));
        if (!access(moved, F_OK)) snprintf(moved + end, sizeof moved - end, "%s", path), path = moved;
    }
    FILE *machine = strcmp(path, "/proc/meminfo") ? NULL : fopen(getenv("SMALL_MACHINE"), "re");
    if (machine) return describe(machine);
    return ((__typeof__(&open64))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
