/* A command whose threads all read the date. */
#include <pthread.h>
#include <time.h>

static void *read_dates(void *unused) {
    for (int turn = 0; turn < 3000; turn++) time(NULL);
    return unused;
}

int main(void) {
    pthread_t threads[4];
    for (int it = 0; it < 4; it++) pthread_create(&threads[it], NULL, read_dates, NULL);
    for (int it = 0; it < 4; it++) pthread_join(threads[it], NULL);
}
