/* Preloaded into a process, this makes a race in glibc's pthread_detach certain.
 *
 * That function reads the thread's record after it has let go of the thread. If the caller is held up
 * there and the thread ends, the record may have been unmapped. Here every caller is held up, and
 * the process dies if the thread has ended meanwhile.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_detach(pthread_t thread) {
    usleep(100 * 1000);
    if (pthread_tryjoin_np(thread, NULL) == 0) abort();
    return ((__typeof__(&pthread_detach))dlsym(RTLD_NEXT, "pthread_detach"))(thread);
}
