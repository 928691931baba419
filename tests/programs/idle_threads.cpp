/* Threads wait for the main one, each in its own way, with a limit of so many seconds by the calendar. None may run out. Some are woken for
 * nothing in each step, and for good once there is a file called `stop`. */
#include "testing.h"
#include <condition_variable>
#include <future>
#include <semaphore.h>
#include <vector>
using namespace std::chrono;

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "SECONDS");
    auto limit = seconds(atoi(argv[1]));
    std::mutex lock;
    std::condition_variable often, once;
    std::promise<void> promise;
    auto future = promise.get_future().share();
    sem_t posted;
    sem_init(&posted, 0, 0);
    bool is_done = false;
    int waiting = 0;
    system_clock::time_point soon;
    auto is_woken = [&](int way) {
        std::unique_lock<std::mutex> held(lock);
        auto end = system_clock::now() + limit;
        waiting++;
        if (way == 0) return often.wait_until(held, end, [&] { return is_done; });
        while (way == 1 && !is_done)
            if (once.wait_until(held, end) == std::cv_status::timeout) return false;
        held.unlock();
        timespec deadline = {system_clock::to_time_t(end), 0};
        if (way == 2) return future.wait_until(end) == std::future_status::ready;
        if (way < 4) return sem_timedwait(&posted, &deadline) == 0;
        /* This one gets its deadline from the main thread, long after its own last reading. */
        future.wait();
        std::promise<void> never;
        never.get_future().wait_until(soon);
        return system_clock::now() < soon + limit / 2;
    };
    std::vector<std::future<bool>> threads;
    for (int thread = 0; thread < 16; thread++) threads.push_back(std::async(std::launch::async, is_woken, thread % 5));
    for (bool has_said = false; !is_told("stop"); usleep(10000)) {
        std::lock_guard<std::mutex> held(lock);
        if (waiting == 16 && !has_said) has_said = true, puts("waiting"), fflush(stdout);
        often.notify_all();
    }
    lock.lock(), is_done = true, soon = system_clock::now() + seconds(1), lock.unlock();
    often.notify_all(), once.notify_all(), promise.set_value();
    for (int thread = 0; thread < 16; thread++) sem_post(&posted);
    for (int thread = 0; thread < 16; thread++) REQUIRE(threads[thread].get(), "wait %d has had another length", thread % 5);
    return pass("idle threads");
}
