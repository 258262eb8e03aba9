/* Preloaded into a process, this makes it believe that it has 32 cores. */
#define _GNU_SOURCE
#include <sched.h>

int sched_getaffinity(pid_t process, size_t bytes, cpu_set_t *cores) {
    CPU_ZERO_S(bytes, cores);
    for (int core = 0; core < 32; core++) CPU_SET_S(core, bytes, cores);
    return 0;
}
