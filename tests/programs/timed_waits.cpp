/* Each step times three tasks, with no call to MPI between them, and sends the readings on. The main thread waits for each task with
 * a time limit, as often as timing says, in the way that the argument names. With `unsent` it only checks each timing.
 *
 * It goes on until there is a file called `stop`. */
#include "testing.h"
#include <atomic>
#include <condition_variable>
#include <future>
#include <semaphore.h>
#include <string>
#include <sys/syscall.h>
using namespace std::chrono;

static const auto LIMIT = microseconds(300), SHORTEST = microseconds(500);

static void run_task(const std::string &how) {
    std::mutex lock;
    std::condition_variable changed;
    std::atomic<bool> is_done{false};
    auto task = std::async(std::launch::async, [&] {
        uint64_t luck = mix(real_cycles(), 0);
        if (how == "unsent" || luck % 4) usleep(SHORTEST.count() + luck % 2000);
        std::lock_guard<std::mutex> held(lock);
        is_done = true;
        if (how != "nap") changed.notify_one();
    });
    if (mix(real_cycles(), 1) % 4 == 0) usleep(1000);
    if (how == "future" || how == "unsent") {
        while (task.wait_for(LIMIT) != std::future_status::ready) {}
        return;
    }
    std::unique_lock<std::mutex> held(lock);
    while (!is_done) {
        if (how == "condition") changed.wait_for(held, LIMIT);
        if (how == "predicate") changed.wait_for(held, LIMIT, [&] { return is_done.load(); });
        if (how == "calendar") changed.wait_until(held, system_clock::now() + LIMIT);
        if (how == "nap") changed.wait_for(held, LIMIT, [] { return false; });
    }
}

/* The first incarnation is left in this wait, and its successors do not have to wait with a limit at all. */
static void run_endless_task() {
    bool is_first = real_pid() == getpid();
    auto task = std::async(std::launch::async, [&] {
        if (is_first) usleep(100000);
        puts("waiting"), fflush(stdout);
        while (is_first) pause();
    });
    if (!is_first) task.wait();
    while (task.wait_for(LIMIT) != std::future_status::ready) {}
}

/* Takes one reading after each task, and none before the next. Only in every other task is the wait woken, and replay has the others. */
static uint64_t time_laps() {
    uint64_t digest = 0;
    for (int lap = 0; lap < 4; lap++) {
        std::promise<void> done;
        auto task = done.get_future();
        std::thread worker([&] { usleep(1000), done.set_value(); });
        if (lap % 2 == (real_pid() == getpid())) task.wait_for(microseconds(10)), task.wait();
        while (task.wait_for(hours(1)) != std::future_status::ready) {}
        digest = mix(digest, steady_clock::now().time_since_epoch().count());
        worker.join();
    }
    return digest;
}

/* Sends readings from one place. A wait runs out after each, in the first incarnation or else in its successors. */
static uint64_t wait_after_readings(long readings, bool is_in_first) {
    bool is_waiting = is_in_first == (real_pid() == getpid());
    uint64_t digest = 0;
    sem_t never;
    sem_init(&never, 0, 0);
    for (volatile long reading = 0; reading < (is_in_first && !is_waiting ? 1 : readings); reading = reading + 1) {
        timespec limit;
        clock_gettime(CLOCK_MONOTONIC, &limit);
        if (!is_in_first) digest = mix(digest, limit.tv_nsec), limit.tv_nsec = std::min(limit.tv_nsec + 200000, 999999999L);
        if (is_waiting) sem_clockwait(&never, CLOCK_MONOTONIC, &limit);
    }
    return digest;
}

/* Only successors wait, with a reading before each wait. Says whether the reading after those is earlier than the last of them. */
static bool runs_backwards() {
    bool is_waiting = real_pid() != getpid();
    timespec latest, next;
    sem_t never;
    sem_init(&never, 0, 0);
    for (volatile int reading = 0; reading < (is_waiting ? 5 : 1); reading = reading + 1) {
        clock_gettime(CLOCK_MONOTONIC, &latest);
        timespec limit = {latest.tv_sec, std::min(latest.tv_nsec + 5000000, 999999999L)};
        if (is_waiting) sem_clockwait(&never, CLOCK_MONOTONIC, &limit);
    }
    clock_gettime(CLOCK_MONOTONIC, &next);
    return next.tv_sec < latest.tv_sec || (next.tv_sec == latest.tv_sec && next.tv_nsec < latest.tv_nsec);
}

/* The same, where successors wait until the clock shows a time. A future's wait takes a reading of its own. */
static bool runs_backwards_after_a_nap(bool is_of_future) {
    auto latest = steady_clock::now(), end = latest + milliseconds(50);
    std::promise<void> never;
    auto task = never.get_future();
    volatile bool is_waiting = real_pid() != getpid();
    while (is_waiting && (latest = steady_clock::now()) < end) is_of_future ? task.wait_for(LIMIT) : task.wait_until(latest + LIMIT);
    return steady_clock::now() < latest;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "future|condition|predicate|calendar|nap|unsent|cut|laps|added|many|too-many|backwards|until|until-future");
    std::string how = argv[1];
    bool is_of_futures = how == "cut" || how == "laps" || how == "added" || how == "many" || how == "too-many" || how == "backwards" ||
                         how.find("until") == 0;
    bool has_run_backwards = false;
    uint64_t digest = 0;
    for (int step = 0; step % 10 || !is_told("stop"); step++) {
        if (how == "laps") digest = mix(digest, time_laps());
        if (how == "added" && step > 0) digest = mix(digest, wait_after_readings(5, false));
        if (how == "backwards" && step > 0 && step <= 30) has_run_backwards |= runs_backwards();
        if (how.find("until") == 0 && step > 0 && step <= 30) has_run_backwards |= runs_backwards_after_a_nap(how != "until");
        if (how.find("many") != how.npos && rank == 0 && step == 90) wait_after_readings(how == "many" ? 60000 : 70000, true);
        for (int task = 0; task < 3; task++) {
            auto began = steady_clock::now();
            bool is_cut = how == "cut" && rank == 0 && step == 90 && task == 0;
            is_cut ? run_endless_task() : run_task(is_of_futures ? "future" : how);
            auto ended = steady_clock::now();
            if (is_cut) REQUIRE(ended - began >= milliseconds(100), "a task has ended before the failure that interrupted it");
            if (how == "unsent") REQUIRE(ended - began >= SHORTEST, "a task was timed as shorter than its sleep");
            else digest = mix(mix(digest, began.time_since_epoch().count()), ended.time_since_epoch().count());
        }
        digest = pass_round(how == "unsent" ? digest : mix(digest, bits_of(MPI_Wtime())));
        if (rank == 0 && step == 100) puts("under way"), fflush(stdout);
    }
    if (has_run_backwards) puts("the clock has run backwards");
    return pass("timed waits");
}
